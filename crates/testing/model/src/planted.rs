//! The mistakes that the searches must find, each with the search that does and the harm that it shows.

use tidewatch_order::Flaw;

use crate::{Search, Violation};

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Mistake {
    /// In the production code.
    Rule(Flaw),
    /// In what the rule counts on the node to do, and so in the model's stand-in for that.
    Node(Slip),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Slip {
    /// Goes with [`Flaw::CitesBothVariants`], which only makes that valid.
    CitesEveryVariant,
    /// A load's hash covers a proposal's origin, and not what it says.
    HashesMentions,
    ListsCarryInOneChain,
    /// A member signs no more once it has taken the closing head, though it has no certificate.
    StopsAtClosingHead,
    OrdersPastTheClose,
    /// One member counts the votes of the next epoch by the weights of the last.
    KeepsOldWeights,
    /// With a round block it flushes the payload blocks that it cites, but not what that would
    /// order.
    FlushesPayloadBlocksAlone,
    FlushesNoRoundBelow,
    /// It saves the fences that a nonce gave it, but not the quorum that they are above.
    SavesClearanceAlone,

    IgnoresDisputes,
    /// A proposal that is too large for a list does not make a member stuck.
    IgnoresOutsize,
    /// And the proposal window is closed.
    NoncesOnlyInProposalBlocks,
}

pub type Planted = (Mistake, Search, Violation);

/// Each leaves out or bends one clause of the voting rule, the order, the floor or the fences.
pub const IN_THE_RULE: &[Planted] = {
    use Flaw::*;
    use Mistake::Rule;
    use Violation::*;
    &[
        (Rule(QuorumOneShort), Search::Election, TwoVerdicts),
        (Rule(MostParentsAreEnough), Search::Election, TwoVerdicts),
        (Rule(ElectsInOddRows), Search::Election, TwoVerdicts),
        (Rule(PassesOverInEvenRows), Search::Election, TwoVerdicts),
        (Rule(DeadlineInEveryRow), Search::Election, Halt),
        (Rule(AllParents), Search::Election, Halt),
        (Rule(ListNeedsNoQuorum), Search::Forks, TwoVerdicts),
        (Rule(ForkerCountsTwice), Search::Forks, TwoVerdicts),
        (Rule(CitesBothVariants), Search::Forks, TwoVerdicts),
        (Rule(CitesListOfAnyRound), Search::Forks, TwoVerdicts),
        (Rule(FloorTooHigh), Search::Forks, TwoOrders),
        (Rule(StepsOverOpenProposalBlock), Search::Forks, TwoOrders),
        (Rule(StepsOverOpenProposalBlock), Search::Hunt(100), TwoOrders),
        (Rule(TimeFromView), Search::Forks, TwoOrders),
        (Rule(OrdersEveryListHeld), Search::Forks, TwoOrders),
        (Rule(OrdersOnlyItsOwnList), Search::Censor, Censored),
        (Rule(SignsWithoutRoundBelow), Search::Forks, SignsTwice),
        (Rule(QuorumOneShort), Search::Reweighed, TwoVerdicts),
        (Mistake::Node(Slip::OrdersPastTheClose), Search::Reweighed, TwoOrders),
        (Mistake::Node(Slip::KeepsOldWeights), Search::Reweighed, TwoOrders),
        (Rule(OneFenceForLists), Search::Forks, Halt),
        (Rule(ResumesRoundBlocksEarly), Search::Restarts, SignsTwice),
        (Rule(ResumesListsEarly), Search::Restarts, SignsTwice),
        (Rule(ResumesPayloadBlocksEarly), Search::Restarts, SignsTwice),
    ]
};

/// Each takes out one defence against liars, crashes or stalls. Most were once missing from the design.
pub const IN_THE_REPAIRS: &[Planted] = {
    use Flaw::*;
    use Mistake::{Node, Rule};
    use Slip::*;
    use Violation::*;
    &[
        (Node(HashesMentions), Search::Forks, TwoOrders),
        (Rule(WaitsNoLongerThanListers), Search::Splitter, Halt),
        (Rule(JumpsWhenStuck), Search::Rusher, Halt),
        (Rule(OrdersTwoRoundsOfLists), Search::Censor, Censored),
        (Node(ListsCarryInOneChain), Search::Censor, Censored),
        (Node(StopsAtClosingHead), Search::EpochEnd, Halt),
        (Rule(ClearedWithoutOrder), Search::Restarts, SignsTwice),
        (Node(FlushesPayloadBlocksAlone), Search::PowerCut, Halt),
        (Node(FlushesNoRoundBelow), Search::PowerCut, Halt),
        (Node(SavesClearanceAlone), Search::PowerCutOnReturn, Halt),
        (Node(IgnoresDisputes), Search::TwoFaced, UnprovenFork),
        (Node(NoncesOnlyInProposalBlocks), Search::Restarts, NeverCleared),
        (Rule(NoSizeLimit), Search::HeavyLists, Flood),
        (Rule(HeavyFirstList), Search::HeavyLists, Flood),
        (Node(IgnoresOutsize), Search::Usurper, Censored),
        (Rule(BelievesAuthorsClock), Search::Stalls, DishonestTime),
        (Rule(LateByAllParents), Search::Stalls, StaleWinner),
        (Rule(OneTotal), Search::SpoiltTotal, SpoiltTotal),
        (Rule(ContentWithoutHeads), Search::Beheader, Halt),
        (Rule(CurrentTooEarly), Search::Forks, StaleRead),
        (Rule(AnyRecountPutsOff), Search::Forks, FinalTooSoon),
        (Rule(FewerPutOff), Search::Forks, FinalTooSoon),
        (Rule(PutOffTooLong), Search::Forks, FinalTooSoon),
        (Rule(RollCallOfRoundBlocksOnly), Search::Restarts, SignsTwice),
        (Rule(SuspectCallsRoll), Search::Restarts, SignsTwice),
        (Rule(NoPace), Search::Restarts, Halt),
        (Rule(PatienceNeverGrows), Search::Splitter, Halt),
    ]
};
