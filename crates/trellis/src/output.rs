//! Printing what the commands have to say.

use std::io::{self, ErrorKind, Write};

use anyhow::Result;
use comfy_table::{CellAlignment, Table, presets};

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
