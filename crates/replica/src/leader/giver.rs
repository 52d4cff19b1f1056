//! The leader's part in handing new partitions their shares of its directory.
//!
//! A listing must not change between being read and being handed over. So the registrar holds back
//! the orders for one stretch of ids, their writes finish, and only then is the stretch read.
//! A new leader carries on after the last stretch in the log.

use std::ops::RangeInclusive;
use std::time::Duration;

use trellis_store::Result;
use trellis_types::{Moment, Phase};

use super::{Proposals, Registrar};
use crate::Output;
use crate::context::Context;
use crate::job::Work;
use crate::state::{Command, Listing, State, Stretch};

/// The pause after a stretch could not be read.
const REREAD_PAUSE: Duration = Duration::from_millis(250);
/// A leader's first stretch is cut to this many listings, and each that follows to four times as
/// many. So a small directory, as in a simulation, goes through the same steps as a large one.
const FIRST_LISTINGS: usize = 8;

pub(super) struct Giver {
    step: Step,
    max_listings: usize,
    paused_until: Moment,
}

enum Step {
    Idle,
    Draining(RangeInclusive<u64>),
    Reading { last: u64 },
    Proposed { last: u64 },
}

impl Giver {
    pub fn new() -> Self {
        Self { step: Step::Idle, max_listings: FIRST_LISTINGS, paused_until: Moment::ZERO }
    }

    pub fn handle_read(
        &mut self,
        cx: &mut Context,
        state: &State,
        proposals: &mut Proposals,
        listings: Result<Vec<(u64, Listing)>>,
    ) {
        let Step::Reading { last } = self.step else { unreachable!("one read at a time") };
        match listings {
            Ok(mut listings) => {
                listings.retain(|&(id, _)| state.is_leaving(id));
                let last = listings.get(self.max_listings).map_or(last, |&(id, _)| id - 1);
                listings.truncate(self.max_listings);
                self.max_listings = self.max_listings.saturating_mul(4);
                proposals.push(Command::HandOver(Stretch { last, listings }));
                self.step = Step::Proposed { last };
            }
            Err(error) => {
                cx.output(Output::Damaged { partition: state.partition, error });
                self.step = Step::Idle;
                self.paused_until = cx.now + REREAD_PAUSE;
            }
        }
    }

    pub fn poll(
        &mut self,
        cx: &mut Context,
        state: &State,
        registrar: &mut Registrar,
        proposals: &mut Proposals,
        reign: u64,
    ) {
        let next = || state.next_to_hand_over().filter(|_| state.stage().phase == Phase::Switched);
        // With a partition down, a write might never finish, or a letter never come.
        let are_all_up =
            |cx: &Context| state.partitions().iter().all(|&p| cx.atlas.writable(p).is_ok());
        match &self.step {
            Step::Idle => {
                registrar.release();
                if let Some(first) = next()
                    && !state.is_handing_over()
                    && cx.due(self.paused_until)
                    && are_all_up(cx)
                {
                    let ids = state.directory.stretch_from(first);
                    registrar.hold(ids.clone());
                    self.go(cx, Step::Draining(ids));
                }
            }
            Step::Draining(_) if !are_all_up(cx) => self.go(cx, Step::Idle),
            // The last of a write may be a receipt that waits to be recorded.
            Step::Draining(ids) if registrar.is_writing(state, ids) => proposals.hurry(),
            Step::Draining(ids) => {
                let work = Work::Excerpt { reign, excerpt: state.directory.excerpt(ids.clone()) };
                cx.spawn(state.partition, work);
                self.step = Step::Reading { last: *ids.end() };
            }
            Step::Proposed { last } if next().is_none_or(|first| first > *last) => {
                self.go(cx, Step::Idle);
            }
            Step::Reading { .. } | Step::Proposed { .. } => {}
        }
    }

    fn go(&mut self, cx: &mut Context, step: Step) {
        self.step = step;
        cx.resume_soon();
    }
}
