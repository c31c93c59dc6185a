use super::*;

/// Four nodes, as the seconds of each one's computing in 1,000 steps, and what else those steps take.
#[derive(Clone, Copy)]
struct Weather {
    computing: [f64; 4],
    paused: [f64; 4],
    waiting: f64,
    poor_link: Option<Node>,
}

const CALM: Weather = Weather { computing: [1.0; 4], paused: [0.0; 4], waiting: 1.0, poor_link: None };
const SLOW_CORES: Weather = Weather { computing: [1.0, 1.0, 3.0, 1.0], ..CALM };
const SLOW_LINK: Weather = Weather { waiting: 9.0, poor_link: Some(1), ..CALM };
const PAUSE: Weather = Weather { paused: [0.0, 0.0, 0.0, 5.0], ..CALM };

fn outlier(seconds: [f64; 4]) -> Outlier {
    let mut nodes = [0, 1, 2, 3];
    nodes.sort_by(|&one, &other| seconds[other].total_cmp(&seconds[one]));
    let [most, next] = [0, 1].map(|place| Duration::from_secs_f64(seconds[nodes[place]]));
    Outlier { node: nodes[0], most, next }
}

fn hear(judge: &mut Judge, weather: Weather) -> Ruling {
    let (computing, pauses) = (outlier(weather.computing), outlier(weather.paused));
    let time = computing.most + pauses.most + Duration::from_secs_f64(weather.waiting);
    let mut survey = Survey { time, calls: 1000, computing, pauses, link: None };
    survey.link =
        weather.poor_link.filter(|_| judge.suspects_link(&survey)).map(|node| (node, "is slow".into()));
    judge.hear(&survey)
}

fn used_to(weather: Weather) -> Judge {
    let mut judge = Judge::default();
    (0..3).for_each(|_| assert_eq!(hear(&mut judge, weather), Ruling::Nothing));
    judge
}

/// The first case in an hour of these windows in turn, and after how many seconds.
fn first_case(judge: &mut Judge, windows: &[Weather]) -> Option<(Case, u64)> {
    let start = judge.clock;
    for &weather in windows.iter().cycle() {
        match hear(judge, weather) {
            Ruling::Limps(case) => return Some((case, (judge.clock - start).as_secs())),
            _ if judge.clock > start + Duration::from_secs(3600) => break,
            _ => {}
        }
    }
    None
}

#[test]
fn each_kind_of_limp_is_found_after_15_s_and_not_much_later() {
    for (windows, node, ailment) in [
        (&[SLOW_CORES][..], 2, Ailment::Cores),
        (&[SLOW_LINK], 1, Ailment::Link),
        (&[PAUSE], 3, Ailment::Pauses),
        (&[PAUSE, CALM], 3, Ailment::Pauses),
    ] {
        let (case, seconds) = first_case(&mut used_to(CALM), windows).unwrap();
        assert!(
            (case.node, case.ailment) == (node, ailment) && (15..30).contains(&seconds),
            "{case:?} {seconds}"
        );
    }
}

#[test]
fn a_machine_that_is_slow_as_a_whole_has_no_limping_node() {
    for usual in [CALM, SLOW_CORES, Weather { computing: [0.001, 0.0, 2.0, 0.0], ..CALM }] {
        for factor in [1.5, 4.0, 100.0] {
            let slow = Weather { computing: usual.computing.map(|it| it * factor), waiting: factor, ..usual };
            let waits = Weather { waiting: 10.0 * factor, ..usual };
            let suspended = Weather { paused: [4.0 * factor, 5.0 * factor, 5.0 * factor, 4.0], ..usual };
            for windows in [&[slow][..], &[waits], &[suspended], &[slow, usual, waits, suspended]] {
                assert_eq!(first_case(&mut used_to(usual), windows), None);
            }
        }
    }
}

#[test]
fn trouble_that_wanders_or_passes_moves_nobody() {
    let elsewhere = Weather { computing: [3.0, 1.0, 1.0, 1.0], ..CALM };
    let stall = Weather { computing: [1.0, 1.0, 300.0, 1.0], ..CALM };
    let (short, rare) = ([SLOW_CORES, SLOW_CORES, SLOW_CORES, CALM], [&[PAUSE][..], &[CALM; 6]].concat());
    for windows in [&[SLOW_CORES, SLOW_CORES, elsewhere][..], &[stall, CALM], &short, &rare] {
        assert_eq!(first_case(&mut used_to(CALM), windows), None);
    }
}

#[test]
fn neither_more_work_from_the_start_nor_a_poor_link_that_costs_nothing_is_a_limp() {
    assert_eq!(first_case(&mut Judge::default(), &[SLOW_CORES]), None);
    assert_eq!(first_case(&mut used_to(CALM), &[Weather { poor_link: Some(1), ..CALM }]), None);
}

#[test]
fn a_move_from_a_link_that_has_helped_leaves_the_job_free_to_move_again() {
    let mut judge = used_to(CALM);
    let (case, _) = first_case(&mut judge, &[SLOW_LINK]).unwrap();
    judge.note_move(&case);
    assert_eq!(hear(&mut judge, CALM), Ruling::Helped);
    assert!(first_case(&mut judge, &[PAUSE]).unwrap().1 < 30);
}

/// The heavy node changes every so many windows, with calm ones between, and no move makes any difference.
#[test]
fn work_that_shifts_is_moved_at_most_once_in_ten_minutes_and_seldom_in_vain() {
    for spell in 1..40 {
        let (mut judge, mut moves, mut futile) = (used_to(CALM), Vec::new(), 0);
        for window in 0..20_000 {
            let mut weather = CALM;
            weather.computing[window / spell / 2 % 4] += 2.0 * (window / spell % 2) as f64;
            match hear(&mut judge, weather) {
                Ruling::Limps(case) => (judge.note_move(&case), moves.push(judge.clock)).0,
                Ruling::Futile => futile += 1,
                _ => {}
            }
        }
        assert!(moves.windows(2).all(|pair| pair[1] >= pair[0] + REST) && futile <= FUTILE_MOVES, "{spell}");
        assert!(spell < 10 || !moves.is_empty(), "{spell}: {moves:?}");
    }
}
