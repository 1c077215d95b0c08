//! Channel binding (RFC 9266).

use std::io;

use rustls::Connection;
use tollgate_session::wire::Binding;

/// A secret that only the two ends of this connection know.
pub fn export(connection: &Connection) -> io::Result<Binding> {
    let exported = connection.export_keying_material([0; 32], b"EXPORTER-Channel-Binding", None);
    exported.map(Binding).map_err(io::Error::other)
}
