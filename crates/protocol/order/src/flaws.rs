//! Mistakes that `tidewatch-model` plants in this code, to show that it would notice them.
//!
//! Without the feature `flaws`, [`planted`] is the constant `false`, and none of them is compiled.

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Flaw {
    QuorumOneShort,
    MostParentsAreEnough,
    AllParents,
    ElectsInOddRows,
    PassesOverInEvenRows,
    DeadlineInEveryRow,
    ListNeedsNoQuorum,
    ForkerCountsTwice,
    CitesBothVariants,
    CitesListOfAnyRound,
    FloorTooHigh,
    NoSizeLimit,
    HeavyFirstList,
    StepsOverOpenProposalBlock,
    TimeFromView,
    BelievesAuthorsClock,
    LateByAllParents,
    OrdersEveryListHeld,
    OrdersOnlyItsOwnList,
    OrdersTwoRoundsOfLists,
    CurrentTooEarly,
    AnyRecountPutsOff,
    FewerPutOff,
    PutOffTooLong,
    SignsWithoutRoundBelow,
    OneFenceForLists,
    ResumesRoundBlocksEarly,
    ResumesListsEarly,
    ResumesPayloadBlocksEarly,
    ClearedWithoutOrder,
    RollCallOfRoundBlocksOnly,
    SuspectCallsRoll,
    WaitsNoLongerThanListers,
    JumpsWhenStuck,
    ContentWithoutHeads,
    OneTotal,
    NoPace,
    PatienceNeverGrows,
}

#[cfg(feature = "flaws")]
thread_local! {
    static PLANTED: std::cell::Cell<Option<Flaw>> = const { std::cell::Cell::new(None) };
}

/// Runs `check` on this thread with the rule broken.
#[cfg(feature = "flaws")]
pub fn with_flaw<T>(flaw: Option<Flaw>, check: impl FnOnce() -> T) -> T {
    let before = PLANTED.replace(flaw);
    let outcome = check();
    PLANTED.set(before);
    outcome
}

#[cfg(feature = "flaws")]
pub(crate) fn planted(flaw: Flaw) -> bool {
    PLANTED.get() == Some(flaw)
}

#[cfg(not(feature = "flaws"))]
pub(crate) const fn planted(_: Flaw) -> bool {
    false
}

/// For the flaws that are off by one.
pub(crate) fn one_if(flaw: Flaw) -> u64 {
    planted(flaw).into()
}
