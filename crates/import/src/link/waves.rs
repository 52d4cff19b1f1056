//! Finds a batch's candidates. The cells that its vertices visit are taken in groups called *waves*, each
//! asked for while earlier ones are scored. A cell with many visitors is fetched. One with few is
//! [sent them](super::sent_visits), since they are smaller than it is.

use std::collections::VecDeque;

use rayon::prelude::*;
use rustc_hash::FxHashMap;
use trellis_types::CellId;

use super::Linker;
use super::candidates::Visited;
use super::fetch::{Fetch, split_by_size};
use super::sent_visits::{self, SentVisits};
use super::sources::Sources;
use crate::error::Result;

/// The size of a wave. Each ends with a wait for its slowest task, so they should not be many.
const WAVE_BYTES: usize = 32 << 20;
/// How many waves are asked for before they are needed, so that a slow builder holds up none.
const MOST_WAVES_AHEAD: usize = 8;
/// Sending is taken to cost so many times the visitors themselves, for the hits that come back.
const HITS_ALLOWANCE: usize = 2;
const TASKS_PER_THREAD: usize = 3;

/// A cell that the batch visits.
#[derive(Clone, Copy)]
pub struct Target {
    pub cell: CellId,
    /// What crosses the network for it.
    pub bytes: usize,
    is_fetched: bool,
}

impl Linker<'_> {
    pub(super) fn find_candidates(&self, cells: &[CellId]) -> Result<Vec<Sources<'_>>> {
        let tasks = TASKS_PER_THREAD * rayon::current_num_threads();
        let tasks = cells.par_chunks(cells.len().div_ceil(tasks).min(Sources::MOST_CELLS));
        let mut sources: Vec<Sources> = tasks
            .with_max_len(1)
            .map(|cells| Sources::start(self, cells))
            .collect::<Result<_>>()?;

        let (targets, room) = (self.targets(&sources), self.builder.memory_bytes / 24);
        let mut waves = split_by_size(&targets, WAVE_BYTES.min(room), |target| target.bytes);
        let ask = |wave: &[Target], sources: &[Sources]| {
            let (fetched, sent): (Vec<Target>, _) = wave.iter().partition(|it| it.is_fetched);
            let fetched = Vec::from_iter(fetched.iter().map(|target| target.cell));
            (wave.len(), Fetch::whole(self, &fetched), SentVisits::start(self, sources, sent))
        };
        // Visitors that are sent far ahead have loose limits, and come back with many hits.
        let ahead = room.min(targets.iter().map(|it| it.bytes).sum::<usize>() / 8) / WAVE_BYTES;
        let ahead = waves.by_ref().take(ahead.clamp(1, MOST_WAVES_AHEAD));
        let mut asked = VecDeque::from_iter(ahead.map(|wave| ask(wave, &sources)));

        let vertices: usize = cells.iter().map(|&cell| self.numbering.size(cell)).sum();
        let (mut arrived, mut passed, mut reported) = (Vec::new(), 0, 0);
        while let Some((count, fetch, visits)) = asked.pop_front() {
            let (codes, hits) = (fetch.wait()?.into_par_iter(), visits.wait(self, sources.len())?);
            sources.par_iter_mut().zip(hits).for_each(|(sources, hits)| hits.add_to(sources));
            asked.extend(waves.next().map(|wave| ask(wave, &sources)));
            let open = || codes.map(|(cell, codes)| (cell, self.visited(cell, &codes))).collect();
            let (visited, next) = rayon::join(|| self.visit(&mut sources, &arrived), open);
            arrived = visited.and(Ok(next))?;
            passed += count;
            let done = vertices * passed / targets.len();
            self.builder.advance(done - std::mem::replace(&mut reported, done))?;
        }
        self.visit(&mut sources, &arrived)?;
        self.builder.advance(vertices - reported)?;
        Ok(sources)
    }

    /// They are in hash order. That mixes cells with many visitors and cells with few, from all
    /// builders, so every wave has a similar amount of scoring and of traffic. But a quarter of the
    /// fetched cells come first, to tighten the limits of the visitors that are sent.
    fn targets(&self, sources: &[Sources]) -> Vec<Target> {
        let mut visitors = FxHashMap::<CellId, usize>::default();
        for (cell, count) in sources.iter().flat_map(Sources::targets) {
            *visitors.entry(cell).or_default() += count;
        }
        let may_send = self.peers.run_errands();
        let target = |(cell, visitors): (CellId, usize)| {
            let fetching = self.numbering.size(cell) * self.code_bytes();
            let sending = visitors * sent_visits::bytes_per_visitor(self.code_bytes());
            let is_own = self.builder.plan.builder_of_cell(cell) == self.builder.me;
            let is_fetched = is_own || !may_send || fetching <= HITS_ALLOWANCE * sending;
            Target { cell, bytes: if is_fetched { fetching } else { sending }, is_fetched }
        };
        let mut targets = Vec::from_iter(visitors.into_iter().map(target).enumerate());
        targets.sort_by_key(|(at, target)| !(target.is_fetched && at % 4 == 0));
        targets.into_iter().map(|(_, target)| target).collect()
    }

    fn visit(&self, sources: &mut [Sources], wave: &[(CellId, Visited)]) -> Result<()> {
        sources.par_iter_mut().with_max_len(1).try_for_each(|sources| {
            wave.iter().try_for_each(|(cell, visited)| {
                sources.visit(*cell, visited);
                self.builder.carry_on()
            })
        })
    }
}
