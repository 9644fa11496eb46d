//! Dishonest members, each a named [`Character`].
//!
//! A liar is a production node with someone standing between it and the world, who holds its key,
//! reads all that passes, and may drop, delay, alter or invent any of it. The node keeps the liar
//! level with the fleet, so each character is only its lie. The same code runs in the simulator
//! and, through `tidewatch-lab liar`, as a real process.

mod amplifiers;
mod bluffer;
mod floods;
mod forkers;
mod garbler;
mod hand;
mod misleader;
mod relays;
mod short_cuts;
mod signing;
mod stage;
mod stragglers;
mod streams;
mod styles;
mod timing;
mod twin;
mod two_faced;
mod usurper;

use std::fmt;

use clap::ValueEnum;
use tidewatch_fleet::Now;
use tidewatch_node::wire::Place;
use tidewatch_node::{Config, Effect, Input, Node};

use crate::hand::by_hand;
pub use crate::signing::{first_in, read_round_blocks};
use crate::stage::staged;

/// Stands in for [`Node::step`].
pub type Step = Box<dyn FnMut(&mut Node, Now, Input, &mut Vec<Effect>) + Send>;

// Under what each does is what stops it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, ValueEnum)]
pub enum Character {
    /// Shows each half of its neighbours a different round block in every round.
    // Both branches are kept, and the proof takes its vote.
    Fork,
    /// Runs two whole nodes on one key, each with half of the neighbours.
    // A node that sees an event of its own which it did not sign stops voting.
    Twin,
    /// Shows every neighbour hundreds of round blocks of its own in every round.
    // Past two branches, one is taken only on the account of a member whose event rests on it.
    ForkBomb,
    /// Shows each half of its neighbours a different stream of observed state.
    // Both branches are kept, and the proof takes its vote.
    ForkStream,
    /// Sends each half of its neighbours a different proposal under one origin.
    // Any node that holds both has a proof.
    ForkProposal,
    /// Attests to two checkpoints at one height.
    // Any node that holds both has a proof.
    ForkAttestation,
    /// Takes links, and says nothing on them.
    // Rounds go at the pace of the first quorum, and silent links are replaced.
    Silence,
    /// Claims the best route to everyone, and passes on nothing.
    // What a feed fails to bring is asked for elsewhere, and the feed is dropped.
    Withhold,
    /// Claims the best route to everyone, and passes everything on three seconds late.
    // What a feed fails to bring is asked for elsewhere, and the feed is dropped.
    Delay,
    /// Claims the best route to everyone, and passes on forgeries.
    // After one false aggregate it is distrusted, and is asked last.
    Forge,
    /// Relays and carries no proposals, and avoids citing the events that do.
    // Every list carries the overdue proposals, and any head orders those lists.
    Censor,
    /// Times its events so that only some name or cite them, which keeps its slots undecided.
    // While an election stays open all cite the first-ranked list, which ends it.
    Straddle,
    /// Lives ten years in the future.
    // Agreed time is a weighted median.
    FalseClock,
    /// Claims to be far ahead, and offers false checkpoints to those who believe it.
    // A certificate commits to each piece of its ledger.
    Bluff,
    /// Sends fifty proposals a second, and different ones to different neighbours.
    // Authors share one rate evenly, and two proposals under one origin are a proof.
    ProposalFlood,
    /// Fills each event of its own with as many proposals as the rules allow.
    // An event over its size limit is not valid.
    PayloadFlood,
    /// Writes hundreds of new keys a second.
    // Authors take turns, on what decisions leave of the link.
    UpdateFlood,
    /// Asks for everything, all the time.
    // Each neighbour has an allowance of answers.
    RequestFlood,
    /// Dials every member, hangs up, and dials again.
    // Links are capped, and a caller can displace another only once in ten minutes.
    ConnectionFlood,
    /// Follows each message with damaged copies, and with noise.
    // Every decoder refuses with an error.
    Garbage,
    /// Proposal blocks in every round, so late that the election is close, and the order must wait
    /// for it.
    // The proposal window then closes.
    Heckle,
    /// Falsifies, withholds or dribbles its answers to those who are catching up.
    // Each answer is checked on its own, and whoever fails is asked last.
    Mislead,
    /// Sends each event and aggregate to half of those who should have it, so that no two hold the
    /// same.
    // A list comes with a total that proves it, or is answered with one.
    Scatter,
    /// Tries to free every turbine: by token, by forgery, and with signatures that it has seen.
    // A signature names one node, and any verdict spends it.
    Usurp,
    /// Has half of the fleet fill in a mention with the wrong proposal, and falls silent.
    // What is misread has the wrong hash, and is asked for spelt out.
    FalseMention,
    /// Forks once, passes on that round's lists with false totals and spellings, and falls silent.
    // In the end every neighbour is asked, and the whole round is fetched on a stream.
    FalseHint,
    /// Pads the unsigned totals that go with its lists and payload blocks, for its relays to
    /// multiply.
    // A relay passes on no parcel that is too large.
    PadHints,
    /// Signs each round long before its time, to take up its relays' places.
    // A relay gathers nothing far above its frontier.
    SignEarly,
    /// Says the longest roll-call messages, as often as they are taken.
    // None is passed on while rounds go on, and in a stall members have even shares.
    #[value(name = "word-flood")]
    RollCallFlood,
    /// Gives the rounds that it is asked for in part, or late.
    // A round is then asked of another neighbour.
    Dribble,
    /// Tells each neighbour that it is a little ahead or behind.
    // A claim only steers whom a node asks.
    Pose,
    /// Sends old messages of every kind again, and old certificates to those who ask for the latest.
    // What is old is known by its height, its serial or its tag, and is charged to its sender.
    Replay,
    /// Shows each half of its neighbours a different list, when its turn comes.
    // The signed headers meet, cited or not, and are a proof.
    ForkList,
    /// Shows each half of its neighbours a different proposal block in every round.
    // The signed headers meet, cited or not, and are a proof.
    #[value(name = "fork-bid")]
    ForkProposalBlock,
    /// Shows each half of its neighbours a different candidate block, when its turn comes.
    // The signed headers meet, cited or not, and are a proof.
    #[value(name = "fork-candidacy")]
    ForkCandidateBlock,
    /// Signs every round block, and never takes its turn to list or to stand.
    // If the three listers are silent, the next three list.
    Truant,
    /// Cites nothing honest that it need not, and carries nothing.
    // While elections are close, listers ask for latecomers and wait for them.
    Shun,
    /// Shuns, and lists a bare quorum of the round blocks that cite least.
    // Members cite the list that elects most.
    SpoilList,
    /// Passes on aggregates that nothing can be added to, and lists with false totals.
    // A total may be several aggregates, and each is checked.
    SpoilTotal,
    /// Proposal blocks in every round, sends each of its events to half of the fleet, and answers
    /// nobody.
    // No proposal block is taken unasked while the proposal window is closed, and rare bodies are
    // checked last.
    Halve,
    /// Cites lists and payload blocks by hashes that nobody signed.
    // A round block that cites over two unknown hashes is not relayed.
    FalseCitation,
    /// Lists every round out of turn, with a full load, and cites its own lists.
    // A list out of turn is fetched only if something rests on it, or its round is overdue.
    ListFlood,
    /// Halves and spoils lists at once, and shares its bodies just enough not to be set aside.
    // Checks of many bodies are paced by what they cost.
    Mingle,
}

impl Character {
    /// A seed draws its liars by their places here, so new ones go last.
    pub fn all() -> &'static [Character] {
        Character::value_variants()
    }

    /// Whether it must lose its vote. Twins need not: each stops signing when it sees the other.
    pub fn is_provable(self) -> bool {
        use Character::*;
        matches!(
            self,
            Fork | ForkBomb
                | ForkStream
                | ForkProposal
                | ForkAttestation
                | ProposalFlood
                | ForkList
                | ForkProposalBlock
                | ForkCandidateBlock
        )
    }

    /// Plays this character with the node that was started from `config`.
    pub fn play(self, config: &Config, seed: u64) -> Step {
        match self {
            Character::Fork => staged(forkers::Forker::default(), config, seed),
            Character::Twin => twin::play(config, seed),
            Character::ForkBomb => staged(forkers::Bomber, config, seed),
            Character::ForkStream => staged(streams::StreamForker, config, seed),
            Character::ForkProposal => staged(two_faced::Proposer::default(), config, seed),
            Character::ForkAttestation => staged(two_faced::Attester::default(), config, seed),
            Character::UpdateFlood => staged(streams::Updates::default(), config, seed),
            Character::Silence => staged(relays::Mute, config, seed),
            Character::Withhold => staged(relays::Relay::Withholds, config, seed),
            Character::Delay => staged(relays::Relay::Delays, config, seed),
            Character::Forge => staged(relays::Relay::Forges, config, seed),
            Character::Censor => staged(timing::Censor, config, seed),
            Character::Straddle => staged(timing::Straddler::default(), config, seed),
            Character::FalseClock => timing::false_clock(),
            Character::Bluff => staged(bluffer::Bluffer::default(), config, seed),
            Character::ProposalFlood => staged(floods::Proposals::default(), config, seed),
            Character::PayloadFlood => staged(floods::Stuffer::default(), config, seed),
            Character::RequestFlood => staged(floods::Requests, config, seed),
            Character::ConnectionFlood => staged(floods::Connections, config, seed),
            Character::Garbage => staged(garbler::Garbler, config, seed),
            Character::Heckle => by_hand(timing::Heckler::default(), config, seed),
            Character::Scatter => staged(timing::Scatterer, config, seed),
            Character::Usurp => staged(usurper::Usurper::default(), config, seed),
            Character::FalseMention => staged(short_cuts::Mentioner::default(), config, seed),
            Character::FalseHint => staged(short_cuts::Hinter::default(), config, seed),
            Character::PadHints => by_hand(amplifiers::Padder::default(), config, seed),
            Character::SignEarly => amplifiers::sign_early(config, seed),
            Character::RollCallFlood => staged(amplifiers::Chatterer::default(), config, seed),
            Character::Dribble => staged(stragglers::Dribbler, config, seed),
            Character::Pose => staged(stragglers::Poser::default(), config, seed),
            Character::Replay => staged(stragglers::Replayer::default(), config, seed),
            Character::ForkList => staged(forkers::TurnForker::of(Place::List), config, seed),
            Character::ForkProposalBlock => staged(forkers::ProposalBlockForker, config, seed),
            Character::ForkCandidateBlock => {
                staged(forkers::TurnForker::of(Place::CandidateBlock), config, seed)
            }
            Character::Truant => by_hand(styles::Truant, config, seed),
            Character::Shun => by_hand(styles::Shunner, config, seed),
            Character::SpoilList => by_hand(styles::Spoiler, config, seed),
            Character::SpoilTotal => staged(relays::TotalSpoiler, config, seed),
            Character::Halve => by_hand(styles::Halver, config, seed),
            Character::FalseCitation => by_hand(styles::Fabulist, config, seed),
            Character::ListFlood => by_hand(styles::Upstart, config, seed),
            Character::Mingle => by_hand(styles::Mingler, config, seed),
            Character::Mislead => staged(misleader::Misleader::default(), config, seed),
        }
    }
}

impl fmt::Display for Character {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(self.to_possible_value().expect("no character is hidden").get_name())
    }
}
