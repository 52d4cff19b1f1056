//! Slows writes down while they hold searches up, and refuses those that would wait too long.
//!
//! A write that has been taken runs ahead of searches on three servers, and nothing can shed it. So
//! writes are limited where they enter. They may use any CPU that searches leave, and keep a share of it
//! however many searches there are. One limit applies to each API key, so the key that writes most meets
//! it first.
//!
//! By the time that searches show a flood, they are failing. So while there are many searches there is always a
//! limit, which *follows* the writes at a distance: a flood then comes on in steps, and is *cut* at the step that
//! holds searches up.
//!
//! Writes also make searches dearer, which their own share does not show. So when searches become pressed, or
//! linking falls behind, writes that have risen go back towards their *usual* rate, whatever their share. If searches
//! stay pressed all the same, writes grow to their share again. See journal/bug-517-writes-crowd-searches-out.md.

use std::collections::BTreeMap;
use std::mem::{replace, take};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::sleep;
use trellis_search::KeyTag;
use trellis_types::Moment;

use crate::host::clock::now;
use crate::search_threads::Delays;

/// Searches are pressed if this share of them were held up or refused, and at least this many.
const PRESSED_SHARE: f32 = 0.05;
const FEWEST_SEARCHES: u64 = 10;
/// The share of the server's busy time that writes keep while searches are held up, and while they are refused.
const SHARE_IF_HELD_UP: f32 = 1.0 / 3.0;
const SHARE_IF_REFUSED: f32 = 0.2;
/// What a revision does to the limit at most while searches are pressed, and at least once they are not.
/// It then grows ever faster, so that a passing stall is soon forgotten.
const DEEPEST_CUT: f32 = 0.5;
const GROWTH: f32 = 1.05;
/// Writes that have risen are blamed in the first so many revisions in a row that find searches pressed. Each leaves
/// this much of them, but the first cut leaves nothing of the rise if this share of the searches is pressed.
const REVISIONS_TO_BLAME_A_RISE: u8 = 4;
const LEFT_OF_A_RISE: f32 = 0.6;
const HARD_PRESSED_SHARE: f32 = 0.25;
/// The usual rate is the mean of about so many revisions.
const REVISIONS_TO_BE_USUAL: f32 = 32.0;
/// Linking is behind once so many vectors wait in one replica. Searches score those, and linking gives way to
/// searches, so a longer backlog feeds itself. Leaders hold upserts back only at three times as many.
const MOST_UNLINKED: usize = 320;
/// A limit that follows is this many times the rate, and so grows by no more in one revision.
const HEADROOM: f32 = 1.5;
/// In items a second.
const LEAST_LIMIT: f32 = 50.0;
const LEAST_FOLLOWING_LIMIT: f32 = 1000.0;
/// While linking falls further behind, writes go back as far as this. One search thread cannot link many more.
const LEAST_LIMIT_IF_BEHIND: f32 = 250.0;
/// Searches are many if they keep the search threads this busy.
const MANY_SEARCHES_LOAD: f32 = 0.15;
const LONGEST_WAIT: Duration = Duration::from_millis(500);
/// Under a limit that searches have not pressed on, and that will so grow, a batch may also wait for this long to be given a turn.
const LONGEST_WAIT_FOR_GROWTH: Duration = Duration::from_millis(2500);
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(100);
/// One large batch holds up its key's next for no longer than this.
const LONGEST_TURN: Duration = Duration::from_secs(3);

/// What a server has seen since the last revision.
#[derive(Clone, Copy, Default)]
pub struct Period {
    pub delays: Delays,
    /// That of the searches.
    pub load: f32,
    /// Writes' share of the busy time.
    pub share: f32,
    /// See [`unlinked`].
    pub unlinked: usize,
}

#[derive(Default)]
pub struct Throttle {
    /// The items a second that each key may write through this server, if there is a limit.
    limit: Option<f32>,
    is_cut: bool,
    /// Whether searches have been pressed since the cut. Until they are, batches wait as long as for growth.
    is_strict: bool,
    is_loaded: bool,
    keys: BTreeMap<KeyTag, Writer>,
    revised: Moment,
    /// For how many revisions in a row searches have been pressed, and have not.
    pressed: u8,
    calm: u8,
    /// The rate that searches have lately borne, before any cut.
    usual_rate: f32,
    unlinked: usize,
}

#[derive(Default)]
struct Writer {
    /// The items that it has been allowed since the last revision.
    items: usize,
    next_turn: Moment,
}

/// How far linking is behind, given the vectors that wait in each of a server's replicas: the most in any one,
/// or half of a search thread's share of all if that is more. Many short queues take as long as one long one.
pub fn unlinked(waiting: &[usize], search_threads: usize) -> usize {
    let most = waiting.iter().copied().max().unwrap_or(0);
    most.max(waiting.iter().sum::<usize>() / (2 * search_threads))
}

/// Waits for a batch's turn. Returns `false` if the batch is refused.
pub async fn take_turn(throttle: &Mutex<Throttle>, key: KeyTag, items: usize) -> bool {
    let last_try = now() + LONGEST_WAIT_FOR_GROWTH;
    loop {
        let (wait, is_strict) = {
            let mut throttle = throttle.lock();
            (throttle.admit(key, items, now()), throttle.is_strict)
        };
        match wait {
            Some(Duration::ZERO) => return true,
            Some(wait) => {
                sleep(wait).await;
                return true;
            }
            None if is_strict || now() >= last_try => return false,
            None => sleep(ASK_AGAIN_AFTER).await,
        }
    }
}

impl Throttle {
    /// How long a batch must wait, unless there is no turn for it.
    fn admit(&mut self, key: KeyTag, items: usize, now: Moment) -> Option<Duration> {
        let writer = self.keys.entry(key).or_default();
        let wait = Some(writer.next_turn - now).filter(|&wait| wait <= LONGEST_WAIT)?;
        let turn = Duration::from_secs_f32(self.limit.map_or(0.0, |limit| items as f32 / limit));
        let longest = if self.is_cut { LONGEST_TURN } else { LONGEST_WAIT };
        (writer.items, writer.next_turn) = (writer.items + items, now + wait + turn.min(longest));
        Some(wait)
    }

    /// The limit that writes may have without counting as risen.
    fn usual_limit(&self) -> f32 {
        (HEADROOM * self.usual_rate).max(LEAST_FOLLOWING_LIMIT)
    }

    /// Begins to follow as soon as searches are many, since a flood may have begun with them.
    pub fn notice(&mut self, load: f32) {
        let was_loaded = replace(&mut self.is_loaded, load >= MANY_SEARCHES_LOAD);
        if self.limit.is_none() && self.is_loaded && !was_loaded {
            self.limit = Some(self.usual_limit());
        }
    }

    pub fn revise(&mut self, Period { delays, load, share, unlinked }: Period, now: Moment) {
        let span = now - replace(&mut self.revised, now);
        let most = self.keys.values_mut().map(|writer| take(&mut writer.items)).max();
        let rate = most.unwrap_or(0) as f32 / span.as_secs_f32();
        let many = |share: f32| FEWEST_SEARCHES.max((share * delays.searches as f32) as u64);
        let suffered = delays.held_up + delays.refused;
        let is_pressed = suffered >= many(PRESSED_SHARE);
        let has_searches = delays.searches >= FEWEST_SEARCHES;
        let are_searches_many = has_searches && load >= MANY_SEARCHES_LOAD;
        let is_behind = are_searches_many && unlinked >= MOST_UNLINKED;
        let is_falling_behind = replace(&mut self.unlinked, unlinked) < unlinked && is_behind;
        self.pressed = if is_pressed { self.pressed.saturating_add(1) } else { 0 };
        self.calm = if is_pressed || is_behind { 0 } else { self.calm.saturating_add(1) };
        if self.calm > 0 && !self.is_cut {
            let borne = if has_searches { rate } else { 0.0 };
            self.usual_rate += (borne - self.usual_rate) / REVISIONS_TO_BE_USUAL;
        }

        let is_refusing = delays.refused >= many(PRESSED_SHARE);
        let kept = if is_refusing { SHARE_IF_REFUSED } else { SHARE_IF_HELD_UP };
        // How many times the work that would make their share, beside as many searches.
        let excess = share * (1.0 - kept) / (kept * (1.0 - share));
        let is_awaited = self.keys.values().any(|writer| writer.next_turn > now);
        let present = self.limit.filter(|&limit| limit < rate || is_awaited).unwrap_or(rate);
        let is_to_blame = is_pressed && excess > 1.0 && (rate > 0.0 || is_awaited);
        // One pressed period is taken for a stall.
        let for_share = (is_to_blame && (self.pressed > 1 || self.is_cut))
            .then(|| (present * excess.sqrt().recip().max(DEEPEST_CUT)).max(LEAST_LIMIT));

        let usual_limit = match is_falling_behind {
            true => (HEADROOM * self.usual_rate).max(LEAST_LIMIT_IF_BEHIND),
            false => self.usual_limit(),
        };
        let has_risen = self.limit.is_some() && present.min(rate) > usual_limit;
        let does_harm =
            is_falling_behind || (1..=REVISIONS_TO_BLAME_A_RISE).contains(&self.pressed);
        let has_overshot = !self.is_cut && suffered >= many(HARD_PRESSED_SHARE);
        let left = if has_overshot { 0.0 } else { LEFT_OF_A_RISE };
        let for_rise = (has_risen && does_harm).then(|| (present * left).max(usual_limit));

        let cut = for_share.into_iter().chain(for_rise).reduce(f32::min);
        (self.limit, self.is_cut) = match self.limit {
            _ if cut.is_some() => (cut, true),
            limit @ Some(_) if is_to_blame => (limit, false),
            Some(limit) if is_behind && limit >= self.usual_limit() => (Some(limit), self.is_cut),
            Some(limit) if self.is_cut && has_searches && (is_awaited || limit < 2.0 * rate) => {
                (Some(limit * GROWTH.powi(self.calm.max(1).into()).min(HEADROOM)), true)
            }
            limit if are_searches_many => {
                let used = limit.map_or(rate, |limit| {
                    if is_awaited && rate == 0.0 { limit } else { limit.min(rate) }
                });
                (Some((HEADROOM * used).max(LEAST_FOLLOWING_LIMIT)), false)
            }
            _ => (None, false),
        };
        self.is_strict = self.is_cut && (self.is_strict || is_pressed);
        if self.limit.is_none() {
            self.keys.clear();
        }
    }
}

#[cfg(test)]
mod tests;
