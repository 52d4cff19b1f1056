//! Choosing the columns of a Parquet file that hold its vectors and its ids. Any other column is an
//! error unless a flag says to leave it out, so an import never drops data unnoticed.

use anyhow::{Context, Result, bail, ensure};
use parquet::basic::{ConvertedType, LogicalType, Type};
use parquet::schema::types::{ColumnDescriptor, SchemaDescriptor};

const DEFAULT_VECTOR_NAME: &str = "vector";
const DEFAULT_ID_NAMES: [&str; 2] = ["id", "ids"];

#[derive(clap::Args, Default)]
pub struct ColumnChoice {
    /// A Parquet file's column of vectors [default: `vector`, or its only list of numbers]
    #[arg(long, value_name = "NAME")]
    vector_column: Option<String>,
    /// A Parquet file's column of ids [default: `id` or `ids`]
    #[arg(long, value_name = "NAME")]
    id_column: Option<String>,
    /// Use row numbers as ids, and leave out a Parquet file's column `id` or `ids`
    #[arg(long, conflicts_with = "id_column")]
    row_ids: bool,
    /// Leave out these columns of a Parquet file; separate them with commas, or repeat the flag
    #[arg(long, value_name = "NAME", value_delimiter = ',')]
    ignore_column: Vec<String>,
    /// Leave out every column of a Parquet file but its vectors and its ids
    #[arg(long)]
    ignore_other_columns: bool,
}

/// One of Parquet's leaf columns, under the name of the top-level field that it is part of.
struct Leaf<'a> {
    index: usize,
    name: &'a str,
    descriptor: &'a ColumnDescriptor,
}

impl ColumnChoice {
    /// The index of the column of vectors, and of the column of ids unless rows are to be numbered.
    pub fn choose(&self, schema: &SchemaDescriptor) -> Result<(usize, Option<usize>)> {
        let name = |index| schema.get_column_root(index).name();
        let leaf = |index| Leaf { index, name: name(index), descriptor: &schema.columns()[index] };
        let mut leaves: Vec<_> = (0..schema.num_columns()).map(leaf).collect();
        for name in &self.ignore_column {
            named(&leaves, name)?;
        }
        leaves.retain(|leaf| !self.ignore_column.iter().any(|name| name == leaf.name));

        let vectors = self.find_vectors(&leaves)?;
        let ids = self.find_ids(&leaves)?;
        ensure!(
            ids.is_some() || self.row_ids || schema.num_columns() == 1,
            "it has other columns than its vectors, but no `id`; give --id-column to name its ids, \
             or --row-ids to number its rows"
        );
        let is_accounted_for = |leaf: &Leaf| {
            leaf.index == vectors
                || Some(leaf.index) == ids
                || (self.row_ids && DEFAULT_ID_NAMES.contains(&leaf.name))
        };
        leaves.retain(|leaf| !is_accounted_for(leaf));
        ensure!(
            leaves.is_empty() || self.ignore_other_columns,
            "{} would be left out; to accept that, give --ignore-column or --ignore-other-columns",
            names(&leaves)
        );
        Ok((vectors, ids))
    }

    fn find_vectors(&self, leaves: &[Leaf]) -> Result<usize> {
        // Lists that cannot be imported count too, since one of them may be what the user means.
        let lists: Vec<_> = leaves.iter().filter(|leaf| is_number_list(leaf.descriptor)).collect();
        let name = match (self.vector_column.as_deref(), &lists[..]) {
            (Some(wanted), _) => wanted,
            (None, _) if named(leaves, DEFAULT_VECTOR_NAME).is_ok() => DEFAULT_VECTOR_NAME,
            (None, []) => bail!("none of its columns is a list of floats"),
            (None, [first, ..]) if lists.iter().all(|leaf| leaf.name == first.name) => first.name,
            (None, _) => bail!("give --vector-column as one of {}", names(lists)),
        };
        let leaf = named(leaves, name)?;
        ensure!(
            is_whole(leaves, leaf) && is_float_list(leaf.descriptor),
            "`{name}` is not a plain list of floats; convert it, or give --vector-column"
        );
        Ok(leaf.index)
    }

    fn find_ids(&self, leaves: &[Leaf]) -> Result<Option<usize>> {
        let found = match self.id_column.as_deref() {
            _ if self.row_ids => None,
            Some(wanted) => Some(named(leaves, wanted)?),
            None => DEFAULT_ID_NAMES.iter().find_map(|name| named(leaves, name).ok()),
        };
        let holds_ids = |leaf: &Leaf| is_whole(leaves, leaf) && is_integer(leaf.descriptor);
        if let Some(Leaf { name, .. }) = found.filter(|leaf| !holds_ids(leaf)) {
            bail!("`{name}` does not hold integers; give --id-column or --row-ids");
        }
        Ok(found.map(|leaf| leaf.index))
    }
}

/// Whether a leaf is all that the file has under its name, and not one field of several.
fn is_whole(leaves: &[Leaf], leaf: &Leaf) -> bool {
    leaves.iter().all(|other| other.name != leaf.name || other.index == leaf.index)
}

fn named<'a>(leaves: &'a [Leaf<'a>], name: &str) -> Result<&'a Leaf<'a>> {
    let found = leaves.iter().find(|leaf| leaf.name == name);
    found.with_context(|| format!("it has no column `{name}`"))
}

fn names<'a>(leaves: impl IntoIterator<Item = &'a Leaf<'a>>) -> String {
    let mut names: Vec<_> = leaves.into_iter().map(|leaf| format!("`{}`", leaf.name)).collect();
    names.dedup();
    names.join(", ")
}

fn is_float_list(column: &ColumnDescriptor) -> bool {
    let is_float = matches!(column.physical_type(), Type::FLOAT | Type::DOUBLE)
        || column.logical_type_ref() == Some(&LogicalType::Float16);
    is_float && column.max_rep_level() == 1
}

/// Whether a column is a list of anything but strings, or a part of such a list.
fn is_number_list(column: &ColumnDescriptor) -> bool {
    column.max_rep_level() > 0 && column.physical_type() != Type::BYTE_ARRAY
}

/// Whether a column's stored integers are its values. Those of a date, a time or a decimal with a
/// fraction are counts of some unit.
fn is_integer(column: &ColumnDescriptor) -> bool {
    use ConvertedType::*;
    let is_plain = match (column.logical_type_ref(), column.converted_type()) {
        (_, DECIMAL) => column.type_scale() == 0,
        (Some(logical), _) => matches!(logical, LogicalType::Integer { .. }),
        (None, converted) => matches!(
            converted,
            NONE | INT_8 | INT_16 | INT_32 | INT_64 | UINT_8 | UINT_16 | UINT_32 | UINT_64
        ),
    };
    let is_flat = column.max_rep_level() == 0;
    matches!(column.physical_type(), Type::INT32 | Type::INT64) && is_flat && is_plain
}
