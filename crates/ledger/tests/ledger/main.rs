mod fleet;
mod format;
mod lockouts;
mod membership;
mod proofs;
mod refounding;
mod replays;
