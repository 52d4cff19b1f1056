//! What the commands that talk to a cluster share: finding it, and printing what it says.

use std::io::{self, ErrorKind, Write};

use anyhow::Result;
use comfy_table::{CellAlignment, Table, presets};
use trellis_client::{Access, Client};

#[derive(clap::Args)]
pub struct Remote {
    #[command(flatten)]
    access: Access,
}

impl Remote {
    /// Talks to the named server alone, so that a report is that server's own view.
    pub async fn connect(&self) -> Result<Client> {
        Ok(Client::pinned(&self.access).await?)
    }

    /// Connects to the whole cluster, so that calls fail over if the named server goes away.
    pub async fn connect_to_all(&self) -> Result<Client> {
        Ok(Client::connect(&self.access).await?)
    }
}

/// A table with a column for each word of `header`. The first `text_columns` are aligned left, and
/// the numbers after them right.
pub fn table(
    header: &str,
    text_columns: usize,
    rows: impl IntoIterator<Item = Vec<String>>,
) -> String {
    let mut table = Table::new();
    table.load_preset(presets::NOTHING).set_header(header.split(' ')).add_rows(rows);
    for (index, column) in table.column_iter_mut().enumerate() {
        column.set_padding((0, 2));
        if index >= text_columns {
            column.set_cell_alignment(CellAlignment::Right);
        }
    }
    table.trim_fmt()
}

/// Like `println!`, but ignores a closed pipe, as when the output goes to `head`.
pub fn print(text: &str) -> Result<()> {
    match writeln!(io::stdout(), "{text}") {
        Err(error) if error.kind() != ErrorKind::BrokenPipe => Err(error.into()),
        _ => Ok(()),
    }
}
