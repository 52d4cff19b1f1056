//! Choosing the columns of a Parquet file that hold its vectors and its ids.

use anyhow::{Context, Result, bail};
use parquet::basic::{LogicalType, Type};
use parquet::schema::types::{ColumnDescriptor, SchemaDescriptor};

#[derive(clap::Args, Default)]
pub struct Columns {
    /// A Parquet file's column of vectors [default: `vector`, or its only list of floats]
    #[arg(long, value_name = "NAME")]
    vector_column: Option<String>,
    /// A Parquet file's column of ids [default: `id` or `ids`, if there is one]
    #[arg(long, value_name = "NAME")]
    id_column: Option<String>,
    /// Use row numbers as ids, whatever columns a Parquet file has
    #[arg(long, conflicts_with = "id_column")]
    row_ids: bool,
}

impl Columns {
    pub fn find_vectors(&self, schema: &SchemaDescriptor) -> Result<usize> {
        let lists: Vec<usize> =
            (0..schema.num_columns()).filter(|&i| is_float_list(&schema.column(i))).collect();
        let name = |&index: &usize| schema.get_column_root(index).name();
        let wanted = self.vector_column.as_deref().unwrap_or("vector");
        match (lists.iter().find(|index| name(index) == wanted), &lists[..]) {
            (Some(&named), _) => Ok(named),
            (None, &[only]) if self.vector_column.is_none() => Ok(only),
            (None, []) => bail!("none of its columns is a list of floats"),
            (None, _) => {
                let names: Vec<&str> = lists.iter().map(name).collect();
                bail!("give --vector-column as one of: {}", names.join(", "))
            }
        }
    }

    pub fn find_ids(&self, schema: &SchemaDescriptor) -> Result<Option<usize>> {
        let name = |index| schema.get_column_root(index).name();
        let named = |wanted| (0..schema.num_columns()).find(|&index| name(index) == wanted);
        let found = match self.id_column.as_deref() {
            _ if self.row_ids => None,
            Some(wanted) => {
                Some(named(wanted).with_context(|| format!("it has no column `{wanted}`"))?)
            }
            None => named("id").or_else(|| named("ids")),
        };
        if let Some(index) = found.filter(|&index| !is_integer(&schema.column(index))) {
            bail!("`{}` does not hold integers; give --id-column or --row-ids", name(index));
        }
        Ok(found)
    }
}

fn is_float_list(column: &ColumnDescriptor) -> bool {
    let is_float = matches!(column.physical_type(), Type::FLOAT | Type::DOUBLE)
        || column.logical_type_ref() == Some(&LogicalType::Float16);
    is_float && column.max_rep_level() == 1
}

fn is_integer(column: &ColumnDescriptor) -> bool {
    matches!(column.physical_type(), Type::INT32 | Type::INT64) && column.max_rep_level() == 0
}
