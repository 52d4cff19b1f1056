//! Choosing the columns of a Parquet file that hold its vectors and its ids. Any other column is an
//! error unless a flag says what becomes of it, so an import never drops data unnoticed.

use anyhow::{Context, Result, bail, ensure};
use parquet::basic::{ConvertedType, LogicalType, Type};
use parquet::file::metadata::FileMetaData;
use parquet::schema::types::{ColumnDescriptor, SchemaDescriptor, Type as Schema, TypePtr};
use trellis_client::IdType;

use super::export::{VECTORS_NAME, VERSION_NAME};
use super::pandas::RangeIndex;
use super::payload_column;

const DEFAULT_VECTOR_NAME: &str = "vector";
const DEFAULT_ID_NAMES: [&str; 2] = ["id", "ids"];
const SPARK_FIELDS: [&str; 4] = ["type", "size", "indices", "values"];

#[derive(clap::Args, Default)]
pub struct ColumnChoice {
    /// A Parquet file's column of vectors [default: `vector`, or its only list of numbers]
    #[arg(long, value_name = "NAME")]
    vector_column: Option<String>,
    /// A Parquet file's column of ids [default: `id` or `ids`]
    #[arg(long, value_name = "NAME")]
    id_column: Option<String>,
    /// A Parquet file's column with each row's version; with --append, a row that is not newer is skipped
    #[arg(long, value_name = "NAME")]
    version_column: Option<String>,
    /// Use row numbers as ids, and leave out a Parquet file's column `id` or `ids`
    #[arg(long, conflicts_with = "id_column")]
    pub(super) row_ids: bool,
    /// Leave out these columns of a Parquet file; separate them with commas, or repeat the flag
    #[arg(long, value_name = "NAME", value_delimiter = ',')]
    ignore_column: Vec<String>,
    /// Leave out every column of a Parquet file but its vectors and its ids
    #[arg(long)]
    ignore_other_columns: bool,
    /// Make each row's payload of a Parquet file's other columns
    #[arg(long, conflicts_with = "ignore_other_columns")]
    payload: bool,
}

/// The columns to read.
pub struct Columns {
    pub vectors: VectorColumns,
    /// `None` if rows are to be numbered.
    pub ids: Option<(TypePtr, IdType)>,
    pub versions: Option<TypePtr>,
    pub named_vectors: Option<TypePtr>,
    /// The members of the payload.
    pub payload: Vec<TypePtr>,
    /// Whether they begin with a [`payload_column`], to which the others are added.
    pub is_json: bool,
    /// They may be among the columns above, though the file does not store them.
    pub ranges: Vec<RangeIndex>,
}

impl Columns {
    /// The ids, the versions, the named vectors, and then the members of the payload.
    pub fn others(&self) -> impl Iterator<Item = &TypePtr> {
        self.ids
            .iter()
            .map(|(ids, _)| ids)
            .chain(&self.versions)
            .chain(&self.named_vectors)
            .chain(&self.payload)
    }

    pub fn range_of(&self, column: &TypePtr) -> Option<&RangeIndex> {
        self.ranges.iter().find(|range| range.is(column))
    }
}

/// Indexes of leaf columns.
#[derive(Clone, Copy)]
pub enum VectorColumns {
    List(usize),
    /// The first of [`SPARK_FIELDS`].
    Spark(usize),
    /// The file has only named vectors.
    Absent,
}

/// One of Parquet's leaf columns, under the name of the top-level field that it is part of.
struct Leaf<'a> {
    index: usize,
    name: &'a str,
    descriptor: &'a ColumnDescriptor,
}

impl ColumnChoice {
    /// `outside` names the columns that the file's folders give.
    pub fn choose(
        &self,
        footer: &FileMetaData,
        has_whole_payloads: bool,
        outside: &[&str],
    ) -> Result<Columns> {
        let ranges = RangeIndex::all_of(footer)?;
        // Every frame has an index, so one that nobody named is a column only if a flag names it. Nor is
        // one whose values the file has lost, as each partition of a frame has, unless they may be its ids.
        let stores = |name: &str| footer.schema().get_fields().iter().any(|it| it.name() == name);
        let id_names = self.id_column.as_deref().map_or(DEFAULT_ID_NAMES.into(), |name| vec![name]);
        let has_ids = self.row_ids || id_names.into_iter().any(stores);
        let is_column = |range: &&RangeIndex| {
            let name = range.column.name();
            let is_flagged = self.id_column.as_deref() == Some(name) || self.is_ignored(name);
            is_flagged || (range.is_named() && (range.fits || !has_ids))
        };
        let added = ranges.iter().filter(is_column).map(|range| &range.column);
        let fields = footer.schema().get_fields().iter().chain(added).cloned().collect();
        let schema = Schema::group_type_builder("row").with_fields(fields).build()?;
        let chosen =
            self.choose_from(&SchemaDescriptor::new(schema.into()), has_whole_payloads, outside)?;
        let columns = Columns { ranges, ..chosen };
        for range in columns.others().filter_map(|column| columns.range_of(column)) {
            ensure!(
                range.fits,
                "pandas saved its index `{}` as a range, which does not fit its rows; save it again with index=True",
                range.column.name()
            );
        }
        Ok(columns)
    }

    fn choose_from(
        &self,
        schema: &SchemaDescriptor,
        has_whole_payloads: bool,
        outside: &[&str],
    ) -> Result<Columns> {
        let name = |index| schema.get_column_root(index).name();
        let leaf = |index| Leaf { index, name: name(index), descriptor: &schema.columns()[index] };
        let mut leaves: Vec<_> = (0..schema.num_columns()).map(leaf).collect();
        for name in self.ignore_column.iter().filter(|name| !outside.contains(&name.as_str())) {
            named(&leaves, name)?;
        }
        leaves.retain(|leaf| !self.is_ignored(leaf.name));

        let vectors = self.find_vectors(&leaves)?;
        let vectors_name = match vectors {
            VectorColumns::List(first) | VectorColumns::Spark(first) => Some(name(first)),
            VectorColumns::Absent => None,
        };
        let ids = self.find_ids(&leaves)?;
        ensure!(
            ids.is_some() || self.row_ids || schema.root_schema().get_fields().len() == 1,
            "it has other columns than its vectors, but no `id`; give --id-column to name its ids, \
             or --row-ids to number its rows"
        );
        let versions = self.find_versions(&leaves)?;
        let named_vectors =
            named(&leaves, VECTORS_NAME).ok().map(|it| schema.get_column_root_ptr(it.index));
        let (ids_name, versions_name) = (ids.map(|(index, _)| name(index)), versions.map(name));
        let used = [Some(VECTORS_NAME), vectors_name, ids_name, versions_name];
        let used = Vec::from_iter(used.into_iter().flatten());
        for (at, name) in used.iter().enumerate() {
            ensure!(
                !used[..at].contains(name),
                "`{name}` can give only one of the ids, the versions, the vectors and the named vectors"
            );
        }
        let is_accounted_for = |leaf: &Leaf| {
            used.contains(&leaf.name)
                || (self.row_ids && !self.payload && DEFAULT_ID_NAMES.contains(&leaf.name))
        };
        leaves.retain(|leaf| !is_accounted_for(leaf));
        let is_json = |leaf: &Leaf| has_whole_payloads && leaf.name == payload_column::NAME;
        self.allow_left_out(leaves.iter().filter(|it| !is_json(it)).map(|leaf| leaf.name))?;
        leaves.retain(|leaf| self.payload || is_json(leaf));
        leaves.dedup_by_key(|leaf| schema.get_column_root_idx(leaf.index));
        for leaf in &leaves {
            ensure!(is_whole(&leaves, leaf), "it has two columns `{}`; rename one", leaf.name);
        }
        leaves.sort_by_key(|leaf| !is_json(leaf));
        let is_json = leaves.first().is_some_and(is_json);
        let payload = leaves.iter().map(|leaf| schema.get_column_root_ptr(leaf.index)).collect();
        let ids = ids.map(|(index, id_type)| (schema.get_column_root_ptr(index), id_type));
        let versions = versions.map(|index| schema.get_column_root_ptr(index));
        Ok(Columns { vectors, ids, versions, named_vectors, payload, is_json, ranges: Vec::new() })
    }

    /// Whether a column that holds neither vectors nor ids goes into the payload.
    pub fn is_payload(&self, name: &str) -> bool {
        self.payload && !self.is_ignored(name)
    }

    /// Fails unless a flag says what becomes of each of these columns.
    pub fn allow_left_out<'a>(&self, others: impl Iterator<Item = &'a str>) -> Result<()> {
        let left_out = names(others.filter(|name| !self.is_ignored(name)));
        ensure!(
            left_out.is_empty() || self.payload || self.ignore_other_columns,
            "{left_out} would be left out; give --payload to keep that, or else --ignore-column or --ignore-other-columns"
        );
        Ok(())
    }

    /// Whether no flag has left a column out, or given it another use.
    pub fn may_read(&self, name: &str) -> bool {
        let is_taken = [&self.id_column, &self.vector_column, &self.version_column]
            .iter()
            .any(|it| it.as_deref() == Some(name));
        !is_taken && !self.ignore_other_columns && !self.is_ignored(name)
    }

    fn is_ignored(&self, name: &str) -> bool {
        self.ignore_column.iter().any(|ignored| ignored == name)
    }

    fn find_vectors(&self, leaves: &[Leaf]) -> Result<VectorColumns> {
        // Lists that cannot be imported count too, since one of them may be what the user means.
        let is_list = |leaf: &&Leaf| leaf.name != VECTORS_NAME && is_number_list(leaf.descriptor);
        let lists: Vec<_> = leaves.iter().filter(is_list).collect();
        let name = match (self.vector_column.as_deref(), &lists[..]) {
            (Some(wanted), _) => wanted,
            (None, _) if named(leaves, DEFAULT_VECTOR_NAME).is_ok() => DEFAULT_VECTOR_NAME,
            (None, []) if named(leaves, VECTORS_NAME).is_ok() => return Ok(VectorColumns::Absent),
            (None, []) => bail!("none of its columns is a list of numbers"),
            (None, [first, ..]) if lists.iter().all(|leaf| leaf.name == first.name) => first.name,
            (None, _) => bail!(
                "give --vector-column as one of {}",
                names(lists.iter().map(|leaf| leaf.name))
            ),
        };
        let leaf = named(leaves, name)?;
        let own = Vec::from_iter(
            leaves.iter().filter(|other| other.name == name).map(|own| own.descriptor),
        );
        if is_spark_vector(&own) {
            return Ok(VectorColumns::Spark(leaf.index));
        }
        ensure!(
            own.len() == 1 && holds_numbers(leaf.descriptor, 1),
            "`{name}` is not a plain list of numbers, nor a vector of Spark; convert it, or give --vector-column"
        );
        Ok(VectorColumns::List(leaf.index))
    }

    fn find_versions(&self, leaves: &[Leaf]) -> Result<Option<usize>> {
        let found = match self.version_column.as_deref() {
            Some(wanted) => Some(named(leaves, wanted)?),
            None => named(leaves, VERSION_NAME).ok(),
        };
        let typed = |leaf: &Leaf| {
            let is_fit = id_type_of(leaf.descriptor).is_some() && is_whole(leaves, leaf);
            ensure!(is_fit, "`{}` does not hold integers, so it cannot give versions", leaf.name);
            Ok(leaf.index)
        };
        found.map(typed).transpose()
    }

    /// Fails if a flag names a column that a file of this kind cannot have.
    pub fn allow_no_columns(&self) -> Result<()> {
        ensure!(self.version_column.is_none(), "only a Parquet file can have a --version-column");
        Ok(())
    }

    fn find_ids(&self, leaves: &[Leaf]) -> Result<Option<(usize, IdType)>> {
        let found = match self.id_column.as_deref() {
            _ if self.row_ids => None,
            Some(wanted) => Some(named(leaves, wanted)?),
            None => DEFAULT_ID_NAMES.iter().find_map(|name| named(leaves, name).ok()),
        };
        let typed = |leaf: &Leaf| {
            let id_type = id_type_of(leaf.descriptor).filter(|_| is_whole(leaves, leaf));
            let unfit = || {
                format!(
                    "`{}` does not hold integers or strings; give --id-column or --row-ids",
                    leaf.name
                )
            };
            Ok((leaf.index, id_type.with_context(unfit)?))
        };
        found.map(typed).transpose()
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

fn names<'a>(names: impl Iterator<Item = &'a str>) -> String {
    let mut names: Vec<_> = names.map(|name| format!("`{name}`")).collect();
    names.dedup();
    names.join(", ")
}

fn is_spark_vector(leaves: &[&ColumnDescriptor]) -> bool {
    let fields = leaves.iter().map(|leaf| leaf.path().parts().get(1).map(String::as_str));
    fields.eq(SPARK_FIELDS.map(Some))
        && leaves.iter().zip([0, 0, 1, 1]).all(|(leaf, depth)| holds_numbers(leaf, depth))
}

/// Whether a column holds numbers, in lists that are nested to this depth.
fn holds_numbers(column: &ColumnDescriptor, depth: i16) -> bool {
    let is_number = matches!(column.physical_type(), Type::FLOAT | Type::DOUBLE)
        || column.logical_type_ref() == Some(&LogicalType::Float16)
        || column.converted_type() == ConvertedType::DECIMAL
        || is_integer(column);
    is_number && column.max_rep_level() == depth
}

fn id_type_of(column: &ColumnDescriptor) -> Option<IdType> {
    let is_text = column.converted_type() == ConvertedType::UTF8
        || column.logical_type_ref() == Some(&LogicalType::Uuid);
    let id_type =
        if is_text { Some(IdType::String) } else { is_integer(column).then_some(IdType::Integer) };
    id_type.filter(|_| column.max_rep_level() == 0)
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
        (_, DECIMAL) => return column.type_scale() == 0,
        (Some(logical), _) => matches!(logical, LogicalType::Integer { .. }),
        (None, converted) => matches!(
            converted,
            NONE | INT_8 | INT_16 | INT_32 | INT_64 | UINT_8 | UINT_16 | UINT_32 | UINT_64
        ),
    };
    matches!(column.physical_type(), Type::INT32 | Type::INT64) && is_plain
}
