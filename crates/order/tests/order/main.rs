mod bids;
mod drawing;
mod drawn;
mod history;
mod pacing;
mod random;
