//! What Tollgate's nodes say to each other.
