//! The files of one import, as one sequence of rows.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::Read;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use rayon::prelude::*;
use trellis_api::ExportRuns;
use trellis_api::limits::MAX_DIM;
use trellis_client::{CollectionSettings, IdType, Part, Point};

use super::folders::{FolderColumn, FolderType, literal};
use super::json::{Json, is_path, payload};
use super::listing::Listed;
use super::matrix::Matrix;
use super::parquet::Parquet;
use super::{ReadOptions, export_parts};

/// A point, or why its row is none.
pub type Row = Result<Point, String>;
/// Consecutive rows, some at a time.
pub type Batches = Box<dyn Iterator<Item = Result<Vec<Row>>> + Send>;

/// What the payloads of one file's rows have in common.
pub struct Shared {
    /// The columns that its folders give.
    values: Vec<(String, Json)>,
    plain: Arc<BTreeSet<String>>,
}

impl Shared {
    pub fn payload<'a>(
        &'a self,
        whole: Option<String>,
        mut own: Vec<(&'a str, Json)>,
    ) -> Result<Option<String>, String> {
        own.extend(self.values.iter().map(|(name, value)| (name.as_str(), value.clone())));
        payload(whole, own, &self.plain)
    }
}

pub struct Inputs {
    files: Vec<Input>,
    pub dim: usize,
    /// `None` if the files have no ids, so that rows are numbered.
    pub id_type: Option<IdType>,
    /// The settings of the collection that the files were exported from, if any were.
    pub exported: Option<CollectionSettings>,
    first_id: u64,
    folder_types: BTreeMap<String, FolderType>,
}

struct Input {
    listed: Listed,
    format: Format,
    rows: Range<u64>,
    /// The columns of its payloads that are not objects.
    plain: Arc<BTreeSet<String>>,
}

enum Format {
    Matrix(Matrix),
    Parquet(Box<Parquet>),
}

impl Format {
    /// A file's magic bytes decide, or its extension if its format has none.
    fn open(Listed { name, path, columns }: &Listed, options: &ReadOptions) -> Result<Self> {
        let mut start = Vec::new();
        File::open(path)?.take(6).read_to_end(&mut start)?;
        let extension =
            Path::new(name).extension().unwrap_or_default().to_string_lossy().to_lowercase();
        if start == b"\x93NUMPY" || extension == "npy" {
            Matrix::npy(path).map(Self::Matrix)
        } else if let Some(matrix) = Matrix::by_extension(path, &extension) {
            matrix.map(Self::Matrix)
        } else if start.starts_with(b"PAR1") || extension == "parquet" {
            let outside = Vec::from_iter(columns.iter().map(|column| column.name.as_str()));
            Parquet::open(path, options, &outside).map(Box::new).map(Self::Parquet)
        } else {
            bail!(
                "its format is unknown; give Parquet, .npy, or a file of the .fbin or .fvecs family"
            )
        }
    }

    /// Whether a folder may give it a column. An export is whole, and a file's own column comes first.
    fn takes(&self, column: &str) -> bool {
        !matches!(self, Self::Parquet(it) if it.is_untouched_export || it.stores(column))
    }

    /// Ranges of rows that cover the file. Each is cheap to begin reading at.
    fn parts(&self) -> Vec<Range<u64>> {
        match self {
            Self::Matrix(matrix) => matrix.parts(),
            Self::Parquet(parquet) => parquet.groups.clone(),
        }
    }

    fn describe(&self) -> (Option<usize>, Option<IdType>, Option<&CollectionSettings>) {
        match self {
            Self::Matrix(matrix) => (Some(matrix.dim), None, None),
            Self::Parquet(parquet) => (parquet.dim, parquet.id_type(), parquet.settings.as_ref()),
        }
    }
}

impl Input {
    fn has_named_vectors(&self) -> bool {
        matches!(&self.format, Format::Parquet(parquet) if parquet.has_named_vectors())
    }

    fn choose_payload(&mut self, options: &ReadOptions) -> Result<()> {
        self.listed.columns.retain(|column| options.columns.is_payload(&column.name));
        let names = Vec::from_iter(self.listed.columns.iter().map(|it| it.name.as_str()));
        let with_value = self.listed.columns.iter().filter(|it| it.value.is_some());
        let mut plain = BTreeSet::from_iter(with_value.map(|it| it.name.clone()));
        if let Format::Parquet(parquet) = &self.format {
            plain.extend(
                parquet
                    .plain_columns(&names)
                    .with_context(|| format!("cannot import {}", self.listed.name))?,
            );
        }
        self.plain = plain.into();
        Ok(())
    }

    /// Fails if pandas gave the rows other numbers than they are to get, since those may be their ids.
    fn check_numbering(&self, first_id: u64) -> Result<()> {
        let Format::Parquet(parquet) = &self.format else { return Ok(()) };
        let firsts = [0, self.rows.start, first_id.saturating_add(self.rows.start)];
        for range in parquet.ranges().iter().filter(|_| !self.rows.is_empty()) {
            ensure!(
                firsts.iter().any(|&first| range.counts_from(first)),
                "pandas saved {} with an index that is not its rows' numbers; give --id-column {} \
                 to use it as ids, or --row-ids to number the rows",
                self.listed.name,
                range.column.name()
            );
        }
        Ok(())
    }
}

/// Fails unless a flag says what becomes of each column that the files are partitioned by. A folder that
/// the whole import is in is only where it is kept. So is any above a matrix, which has no partitions.
fn allow_left_out(files: &[Input], options: &ReadOptions) -> Result<()> {
    let first = files.iter().take(1).flat_map(|file| &file.listed.columns);
    let common = Vec::from_iter(
        first.filter(|column| files.iter().all(|file| file.listed.columns.contains(column))),
    );
    files.iter().try_for_each(|Input { listed, format, .. }| {
        let is_place = |column: &FolderColumn| {
            column.is_above && (common.contains(&column) || matches!(format, Format::Matrix(_)))
        };
        let partitions = listed.columns.iter().filter(|column| !is_place(column));
        let allowed = options.columns.allow_left_out(partitions.map(|it| it.name.as_str()));
        allowed.with_context(|| format!("cannot import {}", listed.name))
    })
}

impl Inputs {
    pub fn open(listed: Vec<Listed>, options: &ReadOptions) -> Result<Self> {
        let formats: Vec<_> = listed.par_iter().map(|file| Format::open(file, options)).collect();
        let mut files = Vec::<Input>::new();
        for (mut listed, format) in listed.into_iter().zip(formats) {
            let format = format.with_context(|| format!("cannot import {}", listed.name))?;
            listed.columns.retain(|column| format.takes(&column.name));
            let start = files.last().map_or(0, |last| last.rows.end);
            let end = start.checked_add(format.parts().last().map_or(0, |last| last.end));
            files.push(Input {
                listed,
                format,
                rows: start..end.context("the files claim too many rows")?,
                plain: Arc::default(),
            });
        }
        allow_left_out(&files, options)?;
        if files.iter().any(|file| matches!(file.format, Format::Matrix(_))) {
            options.columns.allow_no_columns()?;
        }
        files.iter_mut().try_for_each(|file| file.choose_payload(options))?;
        let with_dim = files.iter().find_map(|file| Some((file.format.describe().0?, file)));
        let (dim, first) = with_dim.context("there are no rows with vectors to import")?;
        let id_type = first.format.describe().1;
        // Only the parts that have a point with no vector are sure to say that there may be one.
        let exports =
            files.iter().filter_map(|file| Some((file.format.describe().2?, &file.listed.name)));
        let export = exports.min_by_key(|(settings, _)| !settings.optional_vector);
        let first = &first.listed.name;
        ensure!(
            (1..=MAX_DIM).contains(&dim) || dim == 0 && files.iter().all(Input::has_named_vectors),
            "cannot import {first}: its vectors have {dim} components; use 1 to {MAX_DIM}"
        );
        for Input { listed: Listed { name, .. }, format, .. } in &files {
            let (own_dim, own_id_type, own_settings) = format.describe();
            let own_dim = own_dim.unwrap_or(dim);
            ensure!(
                own_dim == dim,
                "the vectors of {name} have {own_dim} components, and those of {first} have {dim}"
            );
            ensure!(own_id_type == id_type, "{name} and {first} do not have the same kind of id");
            if let Some(((settings, first), own)) = export.zip(own_settings) {
                let optional_vector = settings.optional_vector;
                let own = &CollectionSettings { optional_vector, ..own.clone() };
                ensure!(own == settings, "{name} and {first} are exports with different settings");
            }
        }
        if id_type.is_none() && !options.columns.row_ids {
            let first_id = options.first_id.unwrap_or(0);
            files.iter().try_for_each(|file| file.check_numbering(first_id))?;
        }
        let (exported, first_id) = (export.map(|it| it.0.clone()), options.first_id.unwrap_or(0));
        let mut inputs =
            Self { files, dim, id_type, exported, first_id, folder_types: BTreeMap::new() };
        for name in inputs.folder_columns() {
            let guess = match inputs.folder_values(&name).all(|text| literal(text).is_some()) {
                true => FolderType::Literal,
                false => FolderType::Text,
            };
            inputs.set_folder_type(&name, inputs.noted_type(&name).unwrap_or(guess));
        }
        ensure!(
            id_type.is_none() || options.first_id.is_none(),
            "--first-id numbers rows, but these have ids"
        );
        first_id
            .checked_add(inputs.row_count())
            .context("--first-id leaves no ids for the last rows")?;
        Ok(inputs)
    }

    /// The settings that the files were exported with, or else the default ones for them.
    pub fn settings(&self) -> CollectionSettings {
        let (id_type, defaults) =
            (self.id_type.unwrap_or_default(), CollectionSettings::new(self.dim as u32));
        self.exported.clone().unwrap_or(CollectionSettings { id_type, ..defaults })
    }

    /// Whether every file has a column of named vectors.
    pub fn have_named_vectors(&self) -> bool {
        self.files.iter().all(Input::has_named_vectors)
    }

    /// Fails unless the parts of exports are all there, and of one run for each collection.
    pub fn check_parts(&self, sender: Part, run: Option<&str>) -> Result<ExportRuns> {
        let files = self.files.iter().filter_map(|file| match &file.format {
            Format::Parquet(parquet) => Some((file.listed.name.as_str(), &**parquet)),
            Format::Matrix(_) => None,
        });
        export_parts::check(&Vec::from_iter(files), sender, run)
    }

    /// Fails if a column of this name goes where a filter on it would not look.
    pub fn check_field(&self, name: &str) -> Result<()> {
        self.files.iter().try_for_each(|Input { listed, plain, .. }| {
            ensure!(
                !plain.contains(name) || is_path(name, plain),
                "no filter could match `{name}` of {}, since a column that is no structure has the \
                 first part of that name; rename one, or give --ignore-column",
                listed.name
            );
            Ok(())
        })
    }

    pub(super) fn row_count(&self) -> u64 {
        self.files.last().map_or(0, |last| last.rows.end)
    }

    /// The columns that the payloads get from folders' names.
    pub fn folder_columns(&self) -> BTreeSet<String> {
        self.files.iter().flat_map(|file| &file.listed.columns).map(|it| it.name.clone()).collect()
    }

    fn folder_values(&self, name: &str) -> impl Iterator<Item = &str> {
        let columns = self.files.iter().flat_map(|file| &file.listed.columns);
        columns.filter(move |it| it.name == name).filter_map(|it| it.value.as_deref())
    }

    fn noted_type(&self, name: &str) -> Option<FolderType> {
        self.files.iter().find_map(|file| match &file.format {
            Format::Parquet(parquet) => parquet.folder_type(name),
            Format::Matrix(_) => None,
        })
    }

    /// Whether some value of a folders' column could be read as text or as something else.
    pub fn is_ambiguous(&self, name: &str) -> bool {
        let is_text =
            |text| matches!(FolderType::Literal.read(text), Json::Scalar(it) if it.is_string());
        !self.folder_values(name).all(is_text)
    }

    /// Whether a folders' column would have another type if the import had other folders too.
    pub fn is_guessed(&self, name: &str) -> bool {
        self.folder_types[name] == FolderType::Literal && self.noted_type(name).is_none()
    }

    pub fn set_folder_type(&mut self, name: &str, kind: FolderType) {
        self.folder_types.insert(name.into(), kind);
    }

    pub(super) fn is_exported(&self, row: u64) -> bool {
        self.file_of(row).format.describe().2.is_some()
    }

    /// Ranges that cover the rows, and that can be read side by side.
    pub(super) fn parts(&self) -> Vec<Range<u64>> {
        let parts = self.files.iter().flat_map(|Input { format, rows, .. }| {
            format.parts().into_iter().map(|part| rows.start + part.start..rows.start + part.end)
        });
        parts.filter(|part| !part.is_empty()).collect()
    }

    /// Whether reading can begin at this row, and not only at the start of its part.
    pub(super) fn can_seek(&self, row: u64) -> bool {
        matches!(self.file_of(row).format, Format::Matrix(_))
    }

    /// Reads one of [`Self::parts`], or any of its rows if it [can seek](Self::can_seek).
    pub(super) fn read(&self, rows: Range<u64>) -> Batches {
        let Input { listed, format, rows: own, plain } = self.file_of(rows.start);
        let (within, first_id) =
            (rows.start - own.start..rows.end - own.start, self.first_id + own.start);
        let value = |FolderColumn { name, value, .. }: &FolderColumn| {
            Some((name.clone(), self.folder_types[name].read(value.as_deref()?)))
        };
        let mut values = Vec::from_iter(listed.columns.iter().filter_map(value));
        values.retain(|(_, value)| !matches!(value, Json::Null));
        let shared = Shared { values, plain: plain.clone() };
        let batches = match format {
            Format::Matrix(matrix) => {
                let payload = shared.payload(None, Vec::new()).map_err(anyhow::Error::msg);
                Box::new([payload.and_then(|it| matrix.read(within, first_id, it))].into_iter())
            }
            Format::Parquet(parquet) => parquet.read(within.start, first_id, shared),
        };
        let name = listed.name.clone();
        Box::new(batches.map(move |batch| batch.with_context(|| format!("cannot import {name}"))))
    }

    /// A row's file, and its number there.
    pub(super) fn place_of(&self, row: u64) -> String {
        let file = self.file_of(row);
        format!("{}, row {}", file.listed.name, row - file.rows.start)
    }

    fn file_of(&self, row: u64) -> &Input {
        &self.files[self.files.partition_point(|file| file.rows.end <= row)]
    }
}
