//! A key's history in buckets of time.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{Time, csv};

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Trend {
    pub key: String,
    /// Of the readings in it. More than one means that their numbers can't be compared. Beside
    /// another, an empty one stands for readings that had none.
    pub units: Vec<String>,
    pub bucket_s: u32,
    /// As in history.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub absent: Vec<String>,
    /// As in a page of values.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub incomplete: Vec<String>,
    /// Every one, in order, the empty ones too.
    pub buckets: Vec<Bucket>,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Bucket {
    /// Its start.
    pub time: Time,
    /// Of its numbers. If that is 0, it has no `min`, `mean` or `max`.
    pub count: u64,
    pub min: Option<f64>,
    /// Of the readings, and not weighted by how long each stood.
    pub mean: Option<f64>,
    pub max: Option<f64>,
    /// Marks, and readings that were left out since their quality was `bad` or `stale`.
    pub bad: u64,
    /// Those of `count` whose quality was `uncertain`.
    #[serde(default)]
    pub uncertain: u64,
    /// Updates may be missing here: this node lacks them, and their author did not supply them.
    pub gap: bool,
}

impl Trend {
    pub fn to_csv(&self) -> String {
        let mut text = String::from("time,count,min,mean,max,bad,gap,mixed_units,uncertain,unit\n");
        let is_mixed = self.units.len() > 1;
        let unit = csv::inert(self.units.first().filter(|_| !is_mixed).map_or("", String::as_str));
        for Bucket { time, count, min, mean, max, bad, uncertain, gap } in &self.buckets {
            let [min, mean, max] =
                [min, mean, max].map(|it| it.map(|it| format!("{it:?}")).unwrap_or_default());
            text += &format!("{:.3},{count},{min},{mean},{max},{bad},{gap},{is_mixed},", time.0);
            text += &csv::row([&uncertain.to_string(), &unit]);
        }
        text
    }
}
