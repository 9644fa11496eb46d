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
pub use crate::signing::{first_in, read_beats};
use crate::stage::staged;

/// Stands in for [`Node::step`].
pub type Step = Box<dyn FnMut(&mut Node, Now, Input, &mut Vec<Effect>) + Send>;

#[derive(Debug, Clone, Copy, PartialEq, Eq, ValueEnum)]
pub enum Character {
    /// Shows each half of its neighbours a different beat in every round.
    Fork,
    /// Runs two whole nodes on one key, each with half of the neighbours.
    Twin,
    /// Shows every neighbour hundreds of beats of its own in every round.
    ForkBomb,
    /// Shows each half of its neighbours a different stream of observed state.
    ForkStream,
    /// Sends each half of its neighbours a different proposal under one origin.
    ForkProposal,
    /// Attests to two checkpoints at one height.
    ForkAttestation,
    /// Takes links, and says nothing on them.
    Silence,
    /// Claims the best route to everyone, and passes on nothing.
    Withhold,
    /// Claims the best route to everyone, and passes everything on three seconds late.
    Delay,
    /// Claims the best route to everyone, and passes on forgeries.
    Forge,
    /// Relays and carries no proposals, and avoids citing the events that do.
    Censor,
    /// Times its events so that only some name or cite them, which keeps its slots undecided.
    Straddle,
    /// Lives ten years in the future.
    FalseClock,
    /// Claims to be far ahead, and offers false checkpoints to those who believe it.
    Bluff,
    /// Sends fifty proposals a second, and different ones to different neighbours.
    ProposalFlood,
    /// Fills each event of its own with as many proposals as the rules allow.
    PayloadFlood,
    /// Writes hundreds of new keys a second.
    UpdateFlood,
    /// Asks for everything, all the time.
    RequestFlood,
    /// Dials every member, hangs up, and dials again.
    ConnectionFlood,
    /// Follows each message with damaged copies, and with noise.
    Garbage,
    /// Bids in every round, so late that the election is close, and the order must wait for it.
    Heckle,
    /// Falsifies, withholds or dribbles its answers to those who are catching up.
    Mislead,
    /// Sends each event and sum to half of those who should have it, so that no two hold the same.
    Scatter,
    /// Tries to free every turbine: by token, by forgery, and with signatures that it has seen.
    Usurp,
    /// Has half of the fleet fill in a mention with the wrong proposal, and falls silent.
    FalseMention,
    /// Forks once, passes on that round's lists with false totals and spellings, and falls silent.
    FalseHint,
    /// Pads the unsigned totals that go with its lists and cargo, for its relays to multiply.
    PadHints,
    /// Signs each round long before its time, to take up its relays' places.
    SignEarly,
    /// Says the longest words of a roll call, as often as they are taken.
    WordFlood,
    /// Gives the rounds that it is asked for in part, or late.
    Dribble,
    /// Tells each neighbour that it is a little ahead or behind.
    Pose,
    /// Sends old messages of every kind again, and old certificates to those who ask for the latest.
    Replay,
    /// Shows each half of its neighbours a different list, when its turn comes.
    ForkList,
    /// Shows each half of its neighbours a different bid in every round.
    ForkBid,
    /// Shows each half of its neighbours a different candidacy, when its turn comes.
    ForkCandidacy,
    /// Signs every beat, and never takes its turn to list or to stand.
    Truant,
    /// Cites nothing honest that it need not, and carries nothing.
    Shun,
    /// Shuns, and lists a bare quorum of the beats that cite least.
    SpoilList,
    /// Passes on sums that nothing can be added to, and lists with false totals.
    SpoilTotal,
    /// Bids in every round, sends each of its events to half of the fleet, and answers nobody.
    Halve,
    /// Cites lists and cargo by hashes that nobody signed.
    FalseCitation,
    /// Lists every round out of turn, with a full load, and cites its own lists.
    ListFlood,
    /// Halves and spoils lists at once, and shares its bodies just enough not to be set aside.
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
                | ForkBid
                | ForkCandidacy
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
            Character::WordFlood => staged(amplifiers::Chatterer::default(), config, seed),
            Character::Dribble => staged(stragglers::Dribbler, config, seed),
            Character::Pose => staged(stragglers::Poser::default(), config, seed),
            Character::Replay => staged(stragglers::Replayer::default(), config, seed),
            Character::ForkList => staged(forkers::TurnForker::of(Place::List), config, seed),
            Character::ForkBid => staged(forkers::BidForker, config, seed),
            Character::ForkCandidacy => {
                staged(forkers::TurnForker::of(Place::Candidacy), config, seed)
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
