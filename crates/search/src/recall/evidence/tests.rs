use super::*;

const TEN: SearchKind = SearchKind::of(10, false);
const COMMON: Signs = Signs { bins: [9; Signs::COUNT] };

/// The common signs, but for the first `count`.
fn unlike(count: usize) -> Signs {
    Signs { bins: std::array::from_fn(|sign| if sign < count { 20 } else { 9 }) }
}

/// A trial that misses this share below a rung, and nothing from there on.
fn trial(signs: Signs, miss: f32, below: usize) -> Trial {
    let misses = std::array::from_fn(|rung| if rung < below { miss } else { 0.0 });
    Trial { kind: TEN, signs, misses }
}

fn after(batches: &[(usize, Trial)]) -> Evidence {
    let mut evidence = Evidence::default();
    let trials = Vec::from_iter(batches.iter().flat_map(|&(count, trial)| vec![trial; count]));
    trials.chunks(10).for_each(|batch| evidence.add(batch));
    evidence
}

fn rung(evidence: &Evidence, signs: Signs) -> Rung {
    evidence.rung(TEN, &signs, 0.95, false)
}

#[test]
fn a_cheap_rung_takes_enough_trials_to_prove_it_and_a_higher_target_takes_more() {
    let perfect = |count| after(&[(count, trial(COMMON, 0.0, 0))]);
    assert_eq!([0, 85, 95].map(|n| rung(&perfect(n), COMMON).index()), [7, 7, 0]);
    let at_99 = |count| perfect(count).rung(TEN, &COMMON, 0.99, false);
    assert_eq!([400, 500].map(at_99), [Rung::FALLBACK, Rung::LEAN]);
    // This mean is within the aim, but only the larger sample shows that it is no accident.
    let missing = |count| rung(&after(&[(count, trial(COMMON, 0.01, 2))]), COMMON).index();
    assert_eq!([120, 250].map(missing), [2, 0]);
}

#[test]
fn a_rare_hard_kind_gets_its_own_rung_if_one_sign_tells_it_apart() {
    let evidence = after(&[(40, trial(unlike(1), 0.3, 8)), (4000, trial(COMMON, 0.0, 0))]);
    assert_eq!([COMMON, unlike(1)].map(|signs| rung(&evidence, signs).index()), [0, 8]);
}

#[test]
fn what_has_not_been_measured_is_strict() {
    let evidence = after(&[(4000, trial(COMMON, 0.0, 0))]);
    assert_eq!([1, 2].map(|n| rung(&evidence, unlike(n))), [Rung::STRICT, Rung::FALLBACK]);
    let for_k = |k| evidence.rung(SearchKind::of(k, false), &COMMON, 0.95, false);
    assert_eq!([1, 20, 100].map(for_k), [Rung::FALLBACK, Rung::LEAN, Rung::FALLBACK]);
}

#[test]
fn only_saturated_servers_may_use_more_than_a_quarter_of_the_allowed_misses() {
    let rungs = |miss| {
        let evidence = after(&[(4000, trial(COMMON, miss, 3))]);
        [false, true].map(|is_saturated| evidence.rung(TEN, &COMMON, 0.95, is_saturated).index())
    };
    assert_eq!([0.012, 0.02, 0.03].map(rungs), [[0, 0], [3, 0], [3, 3]]);
}

#[test]
fn a_stream_that_turns_hard_loses_its_rung_soon_and_earns_it_again_later() {
    let (easy, hard) = (trial(COMMON, 0.0, 0), trial(COMMON, 0.2, 5));
    assert_eq!(rung(&after(&[(50_000, easy), (600, hard)]), COMMON), Rung::STRICT);
    assert_eq!(rung(&after(&[(50_000, hard), (25_000, easy)]), COMMON), Rung::LEAN);
}

#[test]
fn writes_wear_the_evidence_out_and_as_many_trials_as_it_lacks_restore_it() {
    let (mut evidence, rows) = (Evidence::default(), 10_000_000);
    assert_eq!(evidence.trials_lacking(TEN, 10_000), 0);
    for turnover in [0.1, 2.0] {
        let lacking = evidence.trials_lacking(TEN, rows);
        (0..lacking).for_each(|_| evidence.add(&[trial(COMMON, 0.0, 0)]));
        assert!(evidence.trials_lacking(TEN, rows) < 10 && rung(&evidence, COMMON) == Rung::LEAN);
        evidence.fade(turnover);
        assert!(evidence.trials_lacking(TEN, rows) > 4000);
    }
    assert_eq!(rung(&evidence, COMMON), Rung::FALLBACK);
}

#[test]
fn servers_that_hear_of_the_same_trials_in_another_order_choose_alike() {
    let batches = [(300, trial(COMMON, 0.1, 2)), (200, trial(unlike(3), 0.1, 6))];
    let rungs = |evidence| [COMMON, unlike(3)].map(|signs| rung(&evidence, signs).index());
    assert_eq!([after(&batches), after(&[batches[1], batches[0]])].map(rungs), [[6; 2]; 2]);
}

#[test]
fn trials_can_only_raise_a_filtered_or_inherited_search_above_the_usual_effort() {
    for (is_filtered, mut evidence) in [(true, Evidence::default()), (false, Evidence::inherited())]
    {
        let kind = SearchKind::of(10, is_filtered);
        let mut rung_after = |count, trial| {
            evidence.add(&vec![Trial { kind, ..trial }; count]);
            evidence.rung(kind, &COMMON, 0.95, true).index()
        };
        assert_eq!([0, 1000].map(|count| rung_after(count, trial(COMMON, 0.0, 0))), [4, 4]);
        assert_eq!(rung_after(1000, trial(COMMON, 0.3, 8)), 8);
    }
}

#[test]
fn a_lower_target_earns_no_rung_by_trials_that_were_made_under_a_higher_one() {
    let mut evidence = after(&[(4000, trial(COMMON, 0.04, 2))]);
    let mut rung_for = |target| {
        evidence.retarget(target);
        evidence.rung(TEN, &COMMON, target, false).index()
    };
    assert_eq!([0.95, 0.8].map(&mut rung_for), [2, 2]);
}

#[test]
fn searches_that_resemble_the_blends_take_their_rung_until_such_searches_are_common() {
    let blend = Trial { kind: TEN.blended(), ..trial(unlike(4), 0.1, 9) };
    let rungs = |alike| {
        let easy = [(alike, trial(unlike(4), 0.0, 0)), (4000, trial(COMMON, 0.0, 0))];
        let evidence = after(&[easy[0], easy[1], (150, blend)]);
        [COMMON, unlike(1), unlike(4)].map(|signs| rung(&evidence, signs).index())
    };
    assert_eq!([300, 20_000].map(rungs), [[0, 0, 9], [0, 0, 0]]);
}
