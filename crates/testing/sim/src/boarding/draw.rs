//! Drawing a story. Each has only a few kinds of trouble, so that those meet often.

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::plant::IS_RETAINED;
use super::story::SPELLINGS;
use super::{Act, Area, Change, Denier, Fate, Giver, Naming, Resumer, Shape, Site, Source, Story};

/// At once, within a finality, within a plant's round block, and past each of the product's limits.
const WAITS_S: [u64; 12] = [0, 0, 1, 2, 3, 5, 8, 12, 18, 25, 35, 65];

/// Lower seeds draw neither, since many of them are pinned.
pub const WITH_STOPS_AND_STRINGS_FROM: u64 = 1_000_000_000;

/// From here on, stories also have twin controllers, changes of a string, settings of the time, and more
/// manual reports beside running plants.
pub const WITH_SLIPS_FROM: u64 = 2_000_000_000;

#[derive(Clone, Copy)]
enum Theme {
    Running,
    Silence,
    Broker,
    Bridge,
    Denial,
    IsolationReport,
    Proving,
    Job,
    Crash,
    LostDisk,
    FullDisk,
    Cut,
    Keys,
    Stop,
    WrongReport,
    Twin,
    Regrouping,
    Time,
}

struct Pen {
    rng: ChaCha8Rng,
    story: Story,
}

impl Story {
    pub fn drawn(seed: u64) -> Story {
        use Shape::*;
        use Theme::*;
        let story = Story {
            seed,
            shape: Pair,
            has_register: true,
            sites: Vec::new(),
            is_a_string: false,
            acts: Vec::new(),
        };
        let mut pen = Pen { rng: ChaCha8Rng::seed_from_u64(seed), story };
        pen.story.shape = pen.pick(&[Pair, Pair, Pair, Pair, Three, Three, Weightless, Four]);
        if seed % 8 == 7 {
            pen.story.shape = pen.pick(&[Chain, Alongside, BehindALightPeer]);
        }
        pen.story.has_register = pen.rng.random_ratio(15, 16);
        let is_new = seed >= WITH_STOPS_AND_STRINGS_FROM && pen.story.has_register;
        pen.story.is_a_string = is_new && pen.rng.random_ratio(2, 5);
        let counts = if pen.story.is_a_string { [2; 3] } else { [1, 1, 2] };
        pen.story.sites = (0..pen.pick(&counts)).map(|_| pen.site()).collect();
        let all = [
            Running,
            Running,
            Silence,
            Broker,
            Bridge,
            Bridge,
            Denial,
            Denial,
            IsolationReport,
            IsolationReport,
            Proving,
            Proving,
            Job,
            Job,
            Crash,
            LostDisk,
            FullDisk,
            Cut,
            Cut,
            Keys,
        ];
        let count = pen.rng.random_range(3..7);
        let mut themes = Vec::from_iter(all.choose_multiple(&mut pen.rng, count).copied());

        let (mut timed, mut at) = (Vec::new(), pen.pick(&[0, 8, 20, 20]));
        // Most faults of a NOT isolated take several acts within one outage of the node that hears it.
        if seed % 16 == 3 {
            timed.push((20, pen.pick(&[Act::Cut(0), Act::Cut(1), Act::FillDisk(0)])));
            let work = [Running, Denial, IsolationReport, Proving, Job, Keys];
            themes = work.choose_multiple(&mut pen.rng, 3).copied().chain([Denial]).collect();
            at = 21;
        }
        if is_new && pen.rng.random() {
            themes.extend([Stop, Stop]);
        }
        if is_new && seed >= WITH_SLIPS_FROM {
            let slips = [WrongReport, WrongReport, Twin, Time];
            themes.extend(slips.choose_multiple(&mut pen.rng, 2));
            themes.extend(pen.story.is_a_string.then_some(Regrouping));
        }
        for _ in 0..pen.rng.random_range(4..12) {
            let (theme, mut then) = (pen.pick(&themes), at);
            for act in pen.episode(theme) {
                timed.push((then, act));
                then += pen.pick(&WAITS_S[1..]);
            }
            at += pen.pick(&WAITS_S);
        }
        timed.sort_by_key(|it| it.0);
        let mut last = 0;
        let waited = |(at, act)| (at - std::mem::replace(&mut last, at), act);
        Story { acts: timed.into_iter().map(waited).collect(), ..pen.story }
    }
}

impl Pen {
    fn pick<T: Copy>(&mut self, among: &[T]) -> T {
        *among.choose(&mut self.rng).expect("there are some")
    }

    /// Mostly the first.
    fn below(&mut self, count: usize) -> usize {
        if self.rng.random() { 0 } else { self.rng.random_range(0..count) }
    }

    fn site(&mut self) -> Site {
        use Source::*;
        let for_any = if self.story.has_register { MqttForAny } else { Mqtt };
        let source = self.pick(&[NoPlant, Mqtt, Mqtt, for_any, OpcUa, OpcUa]);
        // This draw has no use, but pinned seeds must go on giving the same stories.
        _ = source != NoPlant && self.rng.random_ratio(1, 4);
        Site { source, needs_report: self.story.has_register && self.rng.random() }
    }

    /// Something that happens, and often its end.
    fn episode(&mut self, theme: Theme) -> Vec<Act> {
        use Act::*;
        let hosts = self.story.shape.weights().len();
        let (it, host) = (self.below(self.story.sites.len()), self.below(hosts));
        let (frail, anywhere) =
            (self.below(self.story.shape.frail()), self.rng.random_range(0..hosts));
        let pause = self.pick(&[0, 0, 0, 4, 15, 45]);
        let fate =
            self.pick(&[Fate::Left, Fate::Left, Fate::Left, Fate::Withdrawn, Fate::Expiring]);
        let (first, end) = match theme {
            Theme::Running => (
                PlantRuns(it, self.below(IS_RETAINED.len())),
                self.pick(&[PlantIsolates(it), PlantRepeats(it), PlantDies(it)]),
            ),
            Theme::Silence => {
                (self.pick(&[PlantDies(it), PlantDies(it), PlantBabbles(it)]), PlantIsolates(it))
            }
            Theme::Broker => {
                self.pick(&[(BrokerDown(it), BrokerUp(it)), (UplinkDown(it), UplinkUp(it))])
            }
            Theme::Bridge => {
                let rare = self.pick(&[NotesFail(it), BridgeMoves(it)]);
                let all = [BridgeDies(it), BridgeDies(it), TokenRevoked(it), rare];
                (self.pick(&all), BridgeStarts(it))
            }
            Theme::Denial => {
                let by = self.pick(&[Denier::Script, Denier::Keyless, Denier::Signer]);
                let spelt = Naming::Spelt(self.below(SPELLINGS));
                let naming =
                    self.pick(&[spelt, spelt, spelt, Naming::LockoutId, Naming::DispatchId]);
                return vec![Deny(
                    it,
                    if by == Denier::Signer { anywhere } else { host },
                    by,
                    naming,
                )];
            }
            Theme::Proving if self.story.has_register => {
                let by = Giver::Provers(self.pick(&[30, 3600, 3600]));
                return vec![Give(it, anywhere, by, pause, fate)];
            }
            Theme::IsolationReport | Theme::Proving => {
                use Giver::*;
                let by =
                    self.pick(&[Operator, Operator, Operator, Supervisor, Supervisor, Technician]);
                return vec![Give(it, host, by, pause, fate)];
            }
            Theme::Job => {
                let respelt = Change::Respelt(self.rng.random_range(0..SPELLINGS));
                let change =
                    self.pick(&[Change::Unchanged, Change::Unchanged, Change::Moved, respelt]);
                return vec![NextJob(it, change, self.pick(&[0, 0, 10, 35]))];
            }
            Theme::Crash => (self.pick(&[Crash(host), Crash(anywhere), Pause(host)]), Start(host)),
            Theme::LostDisk if self.rng.random() => return vec![LoseDisk(frail)],
            Theme::LostDisk => return vec![BackUp(frail), Restore(frail)],
            Theme::FullDisk => {
                (self.pick(&[FillDisk(host), FillDisk(host), SlowDisk(host)]), FreeDisk(host))
            }
            Theme::Cut => (self.pick(&[Cut(host), Cut(host), Cut(host), CutPlatforms]), Heal),
            Theme::Stop => {
                let by =
                    self.pick(&[Resumer::Controller, Resumer::Controller, Resumer::Supervisor]);
                let area = self.pick(&[Area::Fleet, Area::Around(it)]);
                let stop = StopWork(self.pick(&[host, anywhere]), area);
                // A stop that is said in a cut stays pending, and its nodes may start again meanwhile.
                if self.rng.random_ratio(1, 4) {
                    let cut = self.pick(&[Cut(host), CutPlatforms]);
                    return vec![cut, stop, Crash(anywhere), Start(anywhere), Heal];
                }
                (stop, Resume(anywhere, by))
            }
            Theme::WrongReport => {
                let fault =
                    self.pick(&[BridgeDies(it), UplinkDown(it), TokenRevoked(it), BridgeMoves(it)]);
                let by = self.pick(&[Giver::Operator, Giver::Supervisor]);
                let report = Give(it, 0, by, 0, Fate::Left);
                let first = self.pick(&[[PlantRuns(it, 0), fault], [fault, PlantRuns(it, 0)]]);
                return [&first[..], &[report, report]].concat();
            }
            Theme::Twin => return vec![PlantRuns(it, 0), TwinSpeaks(it)],
            Theme::Regrouping => (StringGrows, StringShrinks(self.rng.random())),
            Theme::Time => return vec![SetTime(self.pick(&[0, 20]))],
            Theme::Keys => return vec![self.pick(&[RevokeKey, NewNodeKey(0)])],
        };
        let end = if let Crash(host) = first { Start(host) } else { end };
        if self.rng.random_ratio(3, 4) { vec![first, end] } else { vec![first] }
    }
}
