//! Choosing the columns of a Parquet file that hold its vectors and its ids.

use anyhow::{Result, bail};
use parquet::basic::{LogicalType, Type};
use parquet::schema::types::{ColumnDescriptor, SchemaDescriptor};

#[derive(clap::Args, Default)]
pub struct Columns {
    /// A Parquet file's column of vectors [default: `vector`, or its only list of floats]
    #[arg(long, value_name = "NAME")]
    vector_column: Option<String>,
    /// A Parquet file's column of ids [default: `id`, if there is one]
    #[arg(long, value_name = "NAME")]
    id_column: Option<String>,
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
        let wanted = self.id_column.as_deref().unwrap_or("id");
        match (0..schema.num_columns()).find(|&i| schema.get_column_root(i).name() == wanted) {
            Some(index) if is_integer(&schema.column(index)) => Ok(Some(index)),
            Some(_) => {
                bail!("`{wanted}` does not hold integers; name a column that does with --id-column")
            }
            None if self.id_column.is_some() => bail!("it has no column `{wanted}`"),
            None => Ok(None),
        }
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
