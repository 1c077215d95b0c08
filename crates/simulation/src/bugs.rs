//! Planted bugs, which show that the simulation can fail.
//!
//! Each is made out of the parts that any embedding program may replace. The nodes themselves
//! have no switch for them.

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Bug {
    /// Exits change one bit of a long download.
    ExitFlipsABit,
    /// Exits end a long download early, as if it were complete.
    ExitTruncates,
    /// Exits stop forwarding a long download, and keep its connection open.
    ExitHangs,
    /// Relays refuse new streams while the validators have no quorum.
    RelayNeedsQuorum,
    /// Relays lose their files when they restart.
    RelayForgets,
    /// Clients lose their files when they restart.
    ClientForgets,
    /// Clients never go back to a relay that they have left.
    ClientHoldsGrudges,
    /// Clients hang up on a connection that has been silent for two seconds.
    ClientIsImpatient,
    /// Payouts count every byte twice.
    LedgerCountsTwice,
}
