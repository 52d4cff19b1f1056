//! A wrapper for a client's socket, which reports to the [`Connection`] how many bytes are read and
//! written.

use std::sync::Arc;

use tokio::io::{AsyncRead, AsyncWrite};
use tokio_util::io::{InspectReader, InspectWriter};

use super::{Charge, Connection, Side};
use crate::transport::Stream;

pub fn watched(
    socket: Stream,
    connection: Arc<Connection>,
    window_bytes: usize,
) -> impl AsyncRead + AsyncWrite {
    // The charge for requests that HTTP/2 has buffered. A stream's requests are not handled while
    // the client leaves its last reply unread, so they pile up to the size of the flow-control
    // window.
    let mut buffered = Charge::new(connection.clone(), Side::Reads);
    let socket = InspectReader::new(socket, move |bytes| {
        let has_unread_reply = buffered.connection.note_read(bytes.len());
        let total = if has_unread_reply { buffered.bytes() + bytes.len() } else { 0 };
        // A failure has closed the connection, so there is nobody to tell.
        let _ = buffered.resize_or_close(total.min(window_bytes));
    });
    InspectWriter::new(socket, move |bytes| connection.note_written(bytes.len()))
}
