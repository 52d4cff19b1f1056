//! One byte a slot that says roughly what its key is, on a scale that all slabs of a replica share.
//!
//! The scale cuts a field's keys into *grades* of about equal numbers of slots, and gives a common key one to
//! itself. So a comparison is turned into a [`Sieve`] of grades once for the replica, and then costs one pass over
//! a slab's bytes, or one byte for a vertex. Only slots in a grade that it splits need their [column](Column).
//! The grades' counts are the field's histogram.

use smallvec::SmallVec;
use trellis_filter::Span;
use trellis_vector::{prefetch, prefetch_all, set_bits, widest};

use super::Verdict;
use super::column::{Column, Held};
use super::mask::{SlotMask, word_of};

/// The grades that stand for no span of keys. The second is that of a slot with several keys, or an odd one.
const NONE: u8 = 0;
const OTHER: u8 = u8::MAX;
const MOST_SPANS: usize = OTHER as usize - 1;
/// A scale is made from about so many keys.
const SAMPLED: usize = 4096;
/// It is made again once one slot in the first number has changed, and at least the second number of them.
const STALE: (usize, usize) = (4, 64);
/// Each change then grades so many slabs anew, so that none keeps searches waiting.
const SLABS_PER_CHANGE: usize = 32;
/// A slab's bytes grow by so many lines.
const GROWTH: usize = 2;
/// More runs of grades than this are tested through a table.
const FEW_RUNS: usize = 4;

/// The grades of 64 slots. Its alignment puts it on huge pages.
#[derive(Clone, Copy)]
#[repr(align(64))]
pub(super) struct Line([u8; 64]);

#[derive(Clone, Default)]
pub(super) struct Grades {
    /// For each grade from 1 on: the least key that it may have, the keys that it has had, and its slots.
    firsts: Vec<u64>,
    extents: Vec<Span>,
    counts: Vec<u32>,
    others: usize,
    /// By the slab's number. Only the first `graded` are on the present scale, and counted.
    slabs: Vec<Box<[Line]>>,
    graded: usize,
    lines: usize,
    changes: usize,
}

/// What the grades say of whether a slot has a key in some spans.
#[derive(Default)]
pub(super) struct Sieve {
    pub sure: GradeSet,
    pub doubtful: GradeSet,
    /// Both of those.
    pub possible: GradeSet,
}

#[derive(Default)]
pub(super) struct GradeSet {
    bits: [u64; 4],
    /// The first and the last grade of each run, in order.
    runs: SmallVec<[(u8, u8); FEW_RUNS]>,
    /// How many slots of the graded slabs have these grades.
    pub slots: usize,
}

impl Grades {
    /// Makes a scale for these columns, and grades them all.
    pub fn of(columns: &[Column]) -> Self {
        let mut grades = Self::default();
        grades.rescale(columns);
        grades.catch_up(columns, usize::MAX);
        grades
    }

    /// Follows a change of one slot. `filled` slots of the columns have a value.
    pub fn note(&mut self, columns: &[Column], (number, slot): (usize, usize), filled: usize) {
        if number < self.graded {
            self.make_room(number, slot + 1);
            match self.slabs[number][slot / 64].0[slot % 64] {
                NONE => {}
                OTHER => self.others -= 1,
                old => self.counts[usize::from(old) - 1] -= 1,
            }
            self.slabs[number][slot / 64].0[slot % 64] = match columns[number].held(slot) {
                Held::Nothing => NONE,
                Held::One(key) => self.count(self.position(key), key, 1),
                Held::Other => {
                    self.others += 1;
                    OTHER
                }
            };
        }
        self.changes += 1;
        if self.changes >= STALE.1.max(filled / STALE.0) {
            self.rescale(columns);
        }
        self.catch_up(columns, SLABS_PER_CHANGE);
    }

    fn rescale(&mut self, columns: &[Column]) {
        let step = columns.iter().map(Column::slots).sum::<usize>() / SAMPLED + 1;
        let (mut sample, mut slot) = (Vec::new(), 0);
        for column in columns {
            while slot < column.slots() {
                if let Held::One(key) = column.held(slot) {
                    sample.push(key);
                }
                slot += step;
            }
            slot -= column.slots();
        }
        self.firsts = scale_of(sample);
        self.extents = vec![Span { first: 0, last: 0 }; self.firsts.len()];
        self.counts = vec![0; self.firsts.len()];
        (self.others, self.graded, self.changes) = (0, 0, 0);
    }

    fn catch_up(&mut self, columns: &[Column], most: usize) {
        let most = if self.firsts.is_empty() { 0 } else { most };
        for (number, column) in columns.iter().enumerate().skip(self.graded).take(most) {
            self.make_room(number, column.slots());
            let mut lines = std::mem::take(&mut self.slabs[number]);
            lines.fill(Line([NONE; 64]));
            let mut grade = |slots: &[u16], grade| {
                for slot in slots.iter().map(|&slot| usize::from(slot)) {
                    lines[slot / 64].0[slot % 64] = grade;
                }
            };
            let mut at = 0;
            for (key, slots) in column.lone_keys() {
                at += self.firsts[at + 1..].iter().take_while(|&&first| first <= key).count();
                grade(slots, self.count(at, key, slots.len()));
            }
            let others = Vec::from_iter(column.other_slots());
            grade(&others, OTHER);
            (self.slabs[number], self.graded) = (lines, number + 1);
            self.others += others.len();
        }
    }

    fn make_room(&mut self, number: usize, slots: usize) {
        self.slabs.resize_with(self.slabs.len().max(number + 1), Box::default);
        let (lines, needed) = (&mut self.slabs[number], slots.div_ceil(64));
        if lines.len() < needed {
            let more = needed.next_multiple_of(GROWTH) - lines.len();
            *lines = [&lines[..], &vec![Line([NONE; 64]); more]].concat().into();
            self.lines += more;
        }
    }

    /// Where a key's grade is in the lists.
    fn position(&self, key: u64) -> usize {
        self.firsts.partition_point(|&first| first <= key) - 1
    }

    /// Counts slots that have this key, and returns their grade.
    fn count(&mut self, at: usize, key: u64, slots: usize) -> u8 {
        let Span { first, last } = self.extents[at];
        let (first, last) = if self.counts[at] == 0 { (key, key) } else { (first, last) };
        self.extents[at] = Span { first: first.min(key), last: last.max(key) };
        self.counts[at] += slots as u32;
        at as u8 + 1
    }

    /// A slab's grades, unless it has yet to be graded.
    #[inline]
    pub fn of_slab(&self, number: usize) -> Option<&[Line]> {
        self.slabs[..self.graded].get(number).map(|lines| &**lines)
    }

    /// Whether the counts are of all these columns.
    pub fn has_all(&self, columns: &[Column]) -> bool {
        self.graded == columns.len()
    }

    /// If a key in the `spans` is not enough, `judge` says whether the slots with some run of keys pass.
    pub fn sieve(&self, spans: &[Span], judge: Option<&dyn Fn(Span) -> Verdict>) -> Sieve {
        prefetch_all(&self.firsts[..]);
        let (mut sieve, mut rest) = (Sieve::default(), spans);
        let mut add = |positions: std::ops::Range<usize>, verdict| {
            let slots = self.counts[positions.clone()].iter().map(|&count| count as usize).sum();
            sieve.add((positions.start as u8 + 1, positions.end as u8), slots, verdict);
        };
        let mut next = 0;
        while let Some(&from) = self.firsts.get(next) {
            rest = &rest[rest.partition_point(|span| span.last < from)..];
            let Some(span) = rest.first() else { break };
            let (at, end) = (self.position(span.first.max(from)), self.position(span.last));
            // Every key of the grades from here to the span's last is in the span.
            if span.first <= self.firsts[at] && at < end && judge.is_none() {
                add(at..end, Verdict::Yes);
                next = end;
                continue;
            }
            let own = self.extents[at];
            let verdict = match rest.get(rest.partition_point(|span| span.last < own.first)) {
                Some(span) if span.first > own.last || self.counts[at] == 0 => Verdict::No,
                Some(_) if let Some(judge) = judge => judge(own),
                Some(span) if span.first > own.first || span.last < own.last => Verdict::Maybe,
                Some(_) => Verdict::Yes,
                None => Verdict::No,
            };
            add(at..at + 1, verdict);
            next = at + 1;
        }
        if self.others > 0 {
            sieve.add((OTHER, OTHER), self.others, Verdict::Maybe);
        }
        sieve
    }

    pub fn memory_bytes(&self) -> usize {
        let scale = self.firsts.len() * size_of::<(u64, Span, u32)>();
        scale + size_of_val(&self.slabs[..]) + self.lines * size_of::<Line>()
    }
}

/// The least key of each grade.
fn scale_of(mut sample: Vec<u64>) -> Vec<u64> {
    sample.sort_unstable();
    let cuts = MOST_SPANS - 1;
    if sample.chunk_by(u64::eq).count() > cuts {
        sample = Vec::from_iter((0..cuts).map(|nth| sample[nth * sample.len() / cuts]));
    }
    let mut runs = Vec::from_iter(sample.chunk_by(u64::eq));
    runs.sort_by_key(|run| std::cmp::Reverse(run.len()));
    // The cuts that are left keep later keys out of the commonest keys' grades.
    let ends = runs.iter().take(cuts - runs.len()).map(|run| run[0].saturating_add(1));
    let mut firsts = Vec::from_iter(runs.iter().map(|run| run[0]).chain(ends).chain([0]));
    firsts.sort_unstable();
    firsts.dedup();
    firsts
}

impl Sieve {
    fn add(&mut self, run: (u8, u8), slots: usize, verdict: Verdict) {
        match verdict {
            Verdict::No => return,
            Verdict::Maybe => self.doubtful.add(run, slots),
            Verdict::Yes => self.sure.add(run, slots),
        }
        self.possible.add(run, slots);
    }

    /// Whether it leaves most of its slots in doubt, so that the columns' lists are the quicker way to them.
    #[inline]
    pub fn is_coarse(&self) -> bool {
        self.doubtful.slots > self.sure.slots
    }

    #[inline]
    pub fn verdict(&self, lines: &[Line], slot: usize) -> Verdict {
        let grade = lines.get(slot / 64).map_or(NONE, |line| line.0[slot % 64]);
        let level = usize::from(self.possible.has(grade)) + usize::from(self.sure.has(grade));
        [Verdict::No, Verdict::Maybe, Verdict::Yes][level]
    }
}

impl GradeSet {
    fn add(&mut self, (first, last): (u8, u8), slots: usize) {
        for (word, bits) in (0..).step_by(64).zip(&mut self.bits) {
            let below = |end: u32| !u64::MAX.unbounded_shl(end.saturating_sub(word));
            *bits |= below(u32::from(last) + 1) & !below(first.into());
        }
        match self.runs.last_mut() {
            Some(run) if run.1 + 1 == first => run.1 = last,
            _ => self.runs.push((first, last)),
        }
        self.slots += slots;
    }

    #[inline]
    fn has(&self, grade: u8) -> bool {
        self.bits[usize::from(grade / 64)] >> (grade % 64) & 1 == 1
    }

    pub fn is_empty(&self) -> bool {
        self.runs.is_empty()
    }

    /// Keeps the slots that have these grades.
    pub fn narrow(&self, lines: &[Line], slots: &mut SlotMask) {
        slots.words_mut()[lines.len()..].fill(0);
        let (used, words) = (slots.used_words(), slots.words_mut());
        if self.runs.len() <= FEW_RUNS {
            return keep_runs(&self.runs, lines, used, words);
        }
        for at in set_bits(used) {
            words[at] &= word_of(&lines[at].0.map(|grade| self.has(grade).into()));
        }
    }
}

/// Prefetches the grades of these slots.
#[inline]
pub(super) fn prefetch_grades(lines: &[Line], slots: &SlotMask) {
    set_bits(slots.used_words()).filter_map(|at| lines.get(at)).for_each(prefetch);
}

widest! {
    fn keep_runs(runs: &[(u8, u8)], lines: &[Line], used: u64, words: &mut [u64]) {
        for at in set_bits(used) {
            let mut flags = [0u8; 64];
            for &(first, last) in runs {
                for (flag, grade) in flags.iter_mut().zip(&lines[at].0) {
                    *flag |= u8::from(grade.wrapping_sub(first) <= last - first);
                }
            }
            words[at] &= word_of(&flags);
        }
    }
}
