//! Slows writes down while they hold searches up, and refuses those that would wait too long.
//!
//! A write that has been taken runs ahead of searches on three servers, and nothing can shed it. So
//! writes are limited where they enter. They may use any CPU that searches leave, and keep a share of it
//! however many searches there are. One limit applies to each API key, so the key that writes most meets
//! it first.
//!
//! By the time that searches show a flood, they are failing. So while there are many searches there is always a
//! limit, which *follows* the writes at a distance: a flood then comes on in steps, and is *cut* at the step that
//! holds searches up. See journal/bug-517-writes-crowd-searches-out.md.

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
/// A limit that follows is this many times the rate, and so grows by no more in one revision.
const HEADROOM: f32 = 1.5;
/// In items a second.
const LEAST_LIMIT: f32 = 50.0;
const LEAST_FOLLOWING_LIMIT: f32 = 1000.0;
/// Searches are many if they keep the search threads this busy.
const MANY_SEARCHES_LOAD: f32 = 0.15;
const LONGEST_WAIT: Duration = Duration::from_millis(500);
/// Under a limit that has not been cut, and so is growing, a batch may also wait for this long to be given a turn.
const LONGEST_WAIT_FOR_GROWTH: Duration = Duration::from_millis(2500);
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(100);
/// One large batch holds up its key's next for no longer than this.
const LONGEST_TURN: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct Throttle {
    /// The items a second that each key may write through this server, if there is a limit.
    limit: Option<f32>,
    is_cut: bool,
    keys: BTreeMap<KeyTag, Writer>,
    revised: Moment,
    is_pressed: bool,
    /// For how many revisions in a row searches have not been pressed.
    calm: u8,
}

#[derive(Default)]
struct Writer {
    /// The items that it has been allowed since the last revision.
    items: usize,
    next_turn: Moment,
}

/// Waits for a batch's turn. Returns `false` if the batch is refused.
pub async fn take_turn(throttle: &Mutex<Throttle>, key: KeyTag, items: usize) -> bool {
    let last_try = now() + LONGEST_WAIT_FOR_GROWTH;
    loop {
        let (wait, is_cut) = {
            let mut throttle = throttle.lock();
            (throttle.admit(key, items, now()), throttle.is_cut)
        };
        match wait {
            Some(Duration::ZERO) => return true,
            Some(wait) => {
                sleep(wait).await;
                return true;
            }
            None if is_cut || now() >= last_try => return false,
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

    /// Takes how searches have fared since the last call, their load, and writes' share of the busy time.
    pub fn revise(&mut self, delays: Delays, load: f32, share: f32, now: Moment) {
        let span = now - replace(&mut self.revised, now);
        let most = self.keys.values_mut().map(|writer| take(&mut writer.items)).max();
        let rate = most.unwrap_or(0) as f32 / span.as_secs_f32();
        let many = FEWEST_SEARCHES.max((PRESSED_SHARE * delays.searches as f32) as u64);
        let is_pressed = delays.held_up + delays.refused >= many;
        self.calm = if is_pressed { 0 } else { self.calm.saturating_add(1) };
        // One pressed period is taken for a stall.
        let was_pressed = replace(&mut self.is_pressed, is_pressed) || self.is_cut;
        let kept = if delays.refused >= many { SHARE_IF_REFUSED } else { SHARE_IF_HELD_UP };
        // How many times the work that would make their share, beside as many searches.
        let excess = share * (1.0 - kept) / (kept * (1.0 - share));
        let is_awaited = self.keys.values().any(|writer| writer.next_turn > now);
        let has_searches = delays.searches >= FEWEST_SEARCHES;
        let is_to_blame = is_pressed && excess > 1.0 && (rate > 0.0 || is_awaited);
        (self.limit, self.is_cut) = match self.limit {
            limit if is_to_blame && was_pressed => {
                let present = limit.filter(|&limit| limit < rate || is_awaited).unwrap_or(rate);
                (Some((present * excess.sqrt().recip().max(DEEPEST_CUT)).max(LEAST_LIMIT)), true)
            }
            limit @ Some(_) if is_to_blame => (limit, false),
            Some(limit) if self.is_cut && has_searches && (is_awaited || limit < 2.0 * rate) => {
                (Some(limit * GROWTH.powi(self.calm.max(1).into()).min(HEADROOM)), true)
            }
            limit if has_searches && load >= MANY_SEARCHES_LOAD => {
                let used = limit.map_or(rate, |limit| {
                    if is_awaited && rate == 0.0 { limit } else { limit.min(rate) }
                });
                (Some((HEADROOM * used).max(LEAST_FOLLOWING_LIMIT)), false)
            }
            _ => (None, false),
        };
        if self.limit.is_none() {
            self.keys.clear();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FLOOD: KeyTag = KeyTag(1);
    const MODEST: KeyTag = KeyTag(2);

    /// Plays a second on a server of one core, where writes go first and an item takes 100 µs. Searches ask
    /// for a share of the core. Returns each key's items, and the share of that which searches got.
    fn second(throttle: &mut Throttle, offered: [u32; 2], searching: f32) -> ([u32; 2], f32) {
        let (mut admitted, mut served) = ([0; 2], 0.0);
        for _ in 0..4 {
            let (began, before) = (throttle.revised, admitted[0] + admitted[1]);
            for (n, key) in [FLOOD, MODEST].into_iter().enumerate() {
                let times =
                    (0..offered[n] / 4).map(|at| Duration::from_secs(at.into()) / offered[n]);
                admitted[n] +=
                    times.filter_map(|at| throttle.admit(key, 1, began + at)).count() as u32;
            }
            let writing = ((admitted[0] + admitted[1] - before) as f32 * 4e-4).min(0.95);
            let got = searching.min(1.0 - writing);
            let refused = (500.0 * (1.0 - got / searching)) as u64;
            let held_up = if got < searching { 500 - refused } else { 0 };
            let delays = Delays { searches: 500, held_up, refused };
            throttle.revise(
                delays,
                got,
                writing / (writing + got),
                began + Duration::from_millis(250),
            );
            served += got / searching / 4.0;
        }
        (admitted, served)
    }

    fn settled(offered: [u32; 2], searching: f32) -> ([u32; 2], f32) {
        let mut throttle = Throttle::default();
        (0..5).for_each(|_| _ = second(&mut throttle, offered, searching));
        let add =
            |(a, b): ([u32; 2], f32), (c, d): ([u32; 2], f32)| ([a[0] + c[0], a[1] + c[1]], b + d);
        let (items, served) =
            (0..10).map(|_| second(&mut throttle, offered, searching)).reduce(add).unwrap();
        (items.map(|items| items / 10), served / 10.0)
    }

    #[test]
    fn a_flood_of_writes_gets_what_searches_leave_and_costs_another_key_nothing() {
        let ([flood, modest], served) = settled([20_000, 200], 0.6);
        assert!(served > 0.97 && (2500..4000).contains(&flood), "{served}, {flood}");
        assert_eq!(modest, 200);
    }

    #[test]
    fn writes_keep_their_share_beside_a_flood_of_searches() {
        assert_eq!(settled([1600, 200], 5.0).0, [1600, 200]);
        let ([flood, _], _) = settled([8000, 0], 5.0);
        assert!((1800..2300).contains(&flood), "{flood}");
    }

    #[test]
    fn one_stall_limits_nothing() {
        let mut throttle = Throttle::default();
        throttle.admit(FLOOD, 1000, Moment::ZERO);
        throttle.revise(
            Delays { searches: 99, held_up: 0, refused: 99 },
            0.1,
            0.9,
            Moment::ZERO + LONGEST_WAIT,
        );
        assert_eq!(throttle.limit, None);
    }

    #[test]
    fn the_limit_ends_with_the_searches_or_with_the_flood() {
        let mut throttle = Throttle::default();
        second(&mut throttle, [20_000, 0], 0.6);
        throttle.revise(Delays::default(), 0.0, 1.0, throttle.revised + LONGEST_WAIT);
        assert_eq!(throttle.admit(FLOOD, 10_000, throttle.revised), Some(Duration::ZERO));

        assert!(second(&mut throttle, [20_000, 0], 0.6).0[0] < 20_000);
        (0..2).for_each(|_| _ = second(&mut throttle, [400, 0], 0.6));
        assert_eq!((throttle.limit, throttle.is_cut), (Some(LEAST_FOLLOWING_LIMIT), false));
        (0..2).for_each(|_| _ = second(&mut throttle, [400, 0], 0.1));
        assert_eq!(throttle.limit, None);
    }

    #[test]
    fn a_flood_comes_on_in_steps_and_goes_on_growing_while_searches_have_room() {
        let after_calm = |searching| {
            let mut throttle = Throttle::default();
            (0..2).for_each(|_| _ = second(&mut throttle, [400, 0], searching));
            [(); 3].map(|()| second(&mut throttle, [6000, 0], searching))
        };
        let [first, _, last] = after_calm(0.3);
        assert!(first.0[0] < 4000 && first.1 > 0.95, "{first:?}");
        assert!(last.0[0] >= 6000 && last.1 > 0.99, "{last:?}");
    }
}
