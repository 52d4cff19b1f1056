//! The files of one import, as one sequence of rows.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::Read;
use std::ops::Range;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use rayon::prelude::*;
use serde_json::{Map, Value};
use trellis_api::limits::MAX_DIM;
use trellis_client::{CollectionSettings, FieldType, IdType, Part, Point};

use super::ReadOptions;
use super::listing::Listed;
use super::matrix::Matrix;
use super::pandas::UNNAMED;
use super::parquet::Parquet;

/// A point, or why its row is none.
pub type Row = Result<Point, String>;
/// Consecutive rows, some at a time.
pub type Batches = Box<dyn Iterator<Item = Result<Vec<Row>>> + Send>;

pub struct Inputs {
    files: Vec<Input>,
    pub dim: usize,
    /// `None` if the files have no ids, so that rows are numbered.
    pub id_type: Option<IdType>,
    /// The settings of the collection that the files were exported from, if all of them were.
    pub exported: Option<CollectionSettings>,
    first_id: u64,
    /// The columns of folders' names that are text, and not numbers or booleans.
    text_columns: BTreeSet<String>,
}

struct Input {
    listed: Listed,
    format: Format,
    rows: Range<u64>,
}

enum Format {
    Matrix(Matrix),
    Parquet(Box<Parquet>),
}

impl Format {
    /// A file's magic bytes decide, or its extension if its format has none.
    fn open(Listed { name, path, columns }: &Listed, options: &ReadOptions) -> Result<Self> {
        options.columns.allow_left_out(columns.iter().map(|(name, _)| name.as_str()))?;
        let mut start = Vec::new();
        File::open(path)?.take(6).read_to_end(&mut start)?;
        let extension =
            Path::new(name).extension().unwrap_or_default().to_string_lossy().to_lowercase();
        if start == b"\x93NUMPY" || extension == "npy" {
            Matrix::npy(path).map(Self::Matrix)
        } else if let Some(matrix) = Matrix::by_extension(path, &extension) {
            matrix.map(Self::Matrix)
        } else if start.starts_with(b"PAR1") || extension == "parquet" {
            let outside = Vec::from_iter(columns.iter().map(|(name, _)| name.as_str()));
            Parquet::open(path, options, &outside).map(Box::new).map(Self::Parquet)
        } else {
            bail!(
                "its format is unknown; give Parquet, .npy, or a file of the .fbin or .fvecs family"
            )
        }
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
    /// Fails if pandas gave the rows other numbers than they are to get, since those may be their ids.
    fn check_numbering(&self, first_id: u64) -> Result<()> {
        let Format::Parquet(parquet) = &self.format else { return Ok(()) };
        let firsts = [0, self.rows.start, first_id.saturating_add(self.rows.start)];
        let index = parquet.index().filter(|_| !self.rows.is_empty());
        ensure!(
            index.is_none_or(|index| firsts.iter().any(|&first| index.counts_from(first))),
            "pandas saved {} with an index that is not its rows' numbers; give --id-column {UNNAMED} \
             to use it as ids, or --row-ids to number the rows",
            self.listed.name
        );
        Ok(())
    }
}

impl Inputs {
    pub fn open(listed: Vec<Listed>, options: &ReadOptions) -> Result<Self> {
        let formats: Vec<_> = listed.par_iter().map(|file| Format::open(file, options)).collect();
        let mut files = Vec::<Input>::new();
        for (mut listed, format) in listed.into_iter().zip(formats) {
            let format = format.with_context(|| format!("cannot import {}", listed.name))?;
            listed.columns.retain(|(name, _)| options.columns.is_payload(name));
            let start = files.last().map_or(0, |last| last.rows.end);
            let end = start.checked_add(format.parts().last().map_or(0, |last| last.end));
            files.push(Input {
                listed,
                format,
                rows: start..end.context("the files claim too many rows")?,
            });
        }
        let with_dim = files.iter().find_map(|file| Some((file.format.describe().0?, file)));
        let (dim, first) = with_dim.context("there are no rows with vectors to import")?;
        let (_, id_type, mut exported) = first.format.describe();
        let first = &first.listed.name;
        ensure!(
            (1..=MAX_DIM).contains(&dim),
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
            exported = exported.filter(|_| own_settings.is_some());
            ensure!(
                exported.is_none() || exported == own_settings,
                "{name} and {first} are exports with different settings"
            );
        }
        if id_type.is_none() && !options.columns.row_ids {
            let first_id = options.first_id.unwrap_or(0);
            files.iter().try_for_each(|file| file.check_numbering(first_id))?;
        }
        let values = files.iter().flat_map(|file| &file.listed.columns);
        let texts = values
            .filter(|(_, value)| value.as_deref().is_some_and(|text| literal(text).is_none()));
        let text_columns = texts.map(|(name, _)| name.clone()).collect();
        let (exported, first_id) = (exported.cloned(), options.first_id.unwrap_or(0));
        let inputs = Self { files, dim, id_type, exported, first_id, text_columns };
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

    /// A part of an export that is not among the files, though another is. Senders take the parts in turn.
    pub fn missing_part(&self, sender: Part) -> Option<Part> {
        let given = BTreeSet::from_iter(self.files.iter().filter_map(|file| match &file.format {
            Format::Parquet(parquet) => Some(parquet.part),
            Format::Matrix(_) => None,
        }));
        let own = |&Part { count, .. }: &Part| {
            (sender.index..count)
                .step_by(sender.count as usize)
                .map(move |index| Part { index, count })
        };
        given.iter().flat_map(own).find(|part| !given.contains(part))
    }

    pub(super) fn row_count(&self) -> u64 {
        self.files.last().map_or(0, |last| last.rows.end)
    }

    /// Keeps as text each column of folders' names that is a declared keyword.
    pub(super) fn declare(&mut self, settings: &CollectionSettings) {
        let keywords = settings.fields.iter().filter(|&(_, &kind)| kind == FieldType::Keyword);
        self.text_columns.extend(keywords.map(|(name, _)| name.clone()));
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
        let Input { listed, format, rows: own } = self.file_of(rows.start);
        let (within, first_id) =
            (rows.start - own.start..rows.end - own.start, self.first_id + own.start);
        let member = |(name, text): &(String, Option<String>)| {
            let text = text.as_deref()?;
            let value = literal(text).filter(|_| !self.text_columns.contains(name));
            Some((name.clone(), value.unwrap_or_else(|| text.into())))
        };
        let shared = Map::from_iter(listed.columns.iter().filter_map(member));
        let batches = match format {
            Format::Matrix(matrix) => Box::new([matrix.read(within, first_id, shared)].into_iter()),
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

/// The number or boolean that `text` spells in the one plain way, so not "007".
fn literal(text: &str) -> Option<Value> {
    let value: Value = text.parse().ok()?;
    let spelling = value.to_string();
    ((value.is_number() || value.is_boolean()) && spelling == text).then_some(value)
}
