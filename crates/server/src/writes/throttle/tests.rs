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
            let times = (0..offered[n] / 4).map(|at| Duration::from_secs(at.into()) / offered[n]);
            admitted[n] += times.filter_map(|at| throttle.admit(key, 1, began + at)).count() as u32;
        }
        let writing = ((admitted[0] + admitted[1] - before) as f32 * 4e-4).min(0.95);
        let got = searching.min(1.0 - writing);
        let refused = (500.0 * (1.0 - got / searching)) as u64;
        let held_up = if got < searching { 500 - refused } else { 0 };
        let delays = Delays { searches: 500, held_up, refused };
        let period = Period { delays, load: got, share: writing / (writing + got), unlinked: 0 };
        throttle.revise(period, began + Duration::from_millis(250));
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
    let delays = Delays { searches: 99, held_up: 0, refused: 99 };
    throttle
        .revise(Period { delays, load: 0.1, share: 0.9, unlinked: 0 }, Moment::ZERO + LONGEST_WAIT);
    assert_eq!(throttle.limit, None);
}

#[test]
fn the_limit_ends_with_the_searches_or_with_the_flood() {
    let mut throttle = Throttle::default();
    second(&mut throttle, [20_000, 0], 0.6);
    throttle.revise(Period { share: 1.0, ..Period::default() }, throttle.revised + LONGEST_WAIT);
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

/// Offers writes for a quarter of a second, beside many searches. Writes' own share stays small.
fn quarter(throttle: &mut Throttle, offered: u32, held_up: u64, unlinked: usize) -> f32 {
    let began = throttle.revised;
    for at in 0..offered / 4 {
        throttle.admit(FLOOD, 1, began + Duration::from_secs(at.into()) / offered);
    }
    let delays = Delays { searches: 500, held_up, refused: 0 };
    let period = Period { delays, load: 0.4, share: 0.15, unlinked };
    throttle.revise(period, began + Duration::from_millis(250));
    throttle.limit.unwrap()
}

/// A throttle whose searches have long borne 2,000 writes a second, and have just begun to bear 8,000.
fn after_a_rise() -> Throttle {
    let mut throttle = Throttle::default();
    (0..200).for_each(|_| _ = quarter(&mut throttle, 2000, 0, 0));
    assert!([(); 4].map(|()| quarter(&mut throttle, 8000, 0, 0))[3] >= 8000.0);
    throttle
}

#[test]
fn writes_that_have_risen_go_back_when_searches_are_held_up_however_small_their_share() {
    let mut throttle = after_a_rise();
    let limit = quarter(&mut throttle, 8000, 300, 0);
    assert!((3000.0..4500.0).contains(&limit), "{limit}");
    let later = [(); 30].map(|()| quarter(&mut throttle, 8000, 300, 0));
    assert!(later[29] >= 8000.0, "that did not help, so they grow again: {later:?}");
}

#[test]
fn writes_that_have_risen_go_back_before_any_search_is_held_up_if_linking_falls_behind() {
    let mut throttle = after_a_rise();
    let limits =
        [400, 500, 600, 500, 400].map(|unlinked| quarter(&mut throttle, 8000, 0, unlinked));
    assert!((3000.0..4500.0).contains(&limits[2]) && limits[4] == limits[2], "{limits:?}");
    assert!(!throttle.is_strict, "a loader that waits for its replies is slowed, and not refused");
    assert!([(); 8].map(|()| quarter(&mut throttle, 8000, 0, 50))[7] >= 8000.0);
}

#[test]
fn a_flood_goes_below_its_first_limit_while_many_short_queues_of_linking_grow() {
    let mut throttle = Throttle::default();
    throttle.notice(0.4);
    let limits =
        [60, 70, 80, 90].map(|each| quarter(&mut throttle, 1000, 0, unlinked(&[each; 12], 1)));
    assert!(limits[3] < 400.0, "{limits:?}");
    assert!([(); 12].map(|()| quarter(&mut throttle, 1000, 0, 10))[11] >= 1000.0);
}

#[test]
fn the_usual_writes_are_not_cut_for_a_stall_or_a_backlog() {
    let mut throttle = Throttle::default();
    (0..200).for_each(|_| _ = quarter(&mut throttle, 2000, 0, 0));
    for unlinked in 400..420 {
        assert!(quarter(&mut throttle, 2000, 300, unlinked) > 2000.0 && !throttle.is_cut);
    }
}

#[test]
fn a_flood_that_begins_with_the_searches_is_limited_before_the_first_revision() {
    let mut throttle = Throttle::default();
    throttle.notice(0.1);
    assert_eq!(throttle.limit, None);
    throttle.notice(0.2);
    let admitted = (0..5000).filter_map(|_| throttle.admit(FLOOD, 1, Moment::ZERO)).count();
    assert!(admitted < 600, "{admitted}");

    // A server that only holds others' searches cannot tell how they fare.
    throttle.revise(Period { load: 0.2, ..Period::default() }, Moment::ZERO + LONGEST_WAIT);
    throttle.notice(0.2);
    assert_eq!(throttle.limit, None);
}
