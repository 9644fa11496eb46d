//! History as CSV.

use tidewatch_observed::Value;

use crate::{Gap, History, PastUpdate, Quality, Scalar, Time, Update, csv};

pub const EXPORT_COLUMNS: &str = "time,author,key,op,type,value,unit,quality,source_time,until\n";

impl History {
    /// Rows under [`EXPORT_COLUMNS`].
    pub fn to_csv(&self) -> String {
        let gaps = self.gaps.iter().map(|Gap { author, from, to, open }| {
            let until = if *open { String::new() } else { instant(to) };
            csv::row([&*instant(from), &csv::inert(author), "", "gap", "", "", "", "", "", &until])
        });
        self.updates.iter().map(row).chain(gaps).collect()
    }
}

fn row(PastUpdate { update, author, time, .. }: &PastUpdate) -> String {
    let text = |text| ("text", csv::inert(text));
    let (op, (kind, value)) = match update {
        Update { set: Some(Scalar(Value::Text(value))), .. } => ("set", text(value)),
        Update { set: Some(Scalar(Value::Bool(value))), .. } => {
            ("set", ("boolean", value.to_string()))
        }
        Update { set: Some(number), .. } => {
            ("set", ("number", serde_json::json!(number).to_string()))
        }
        Update { add: Some(amount), .. } => ("add", ("number", amount.to_string())),
        Update { insert: Some(element), .. } => ("insert", text(element)),
        Update { remove: Some(element), .. } => ("remove", text(element)),
        Update { mark: Some(_), .. } => ("mark", Default::default()),
        _ => ("delete", Default::default()),
    };
    let quality = update.mark.or(update.quality).map_or("", |it| match it {
        Quality::Good => "good",
        Quality::Uncertain => "uncertain",
        Quality::Bad => "bad",
        Quality::Stale => "stale",
    });
    let [author, key, unit] =
        [author, &update.key, update.unit.as_deref().unwrap_or_default()].map(csv::inert);
    let measured = update.source_time.as_ref().map(instant).unwrap_or_default();
    csv::row([&*instant(time), &author, &key, op, kind, &value, &unit, quality, &measured, ""])
}

fn instant(time: &Time) -> String {
    format!("{:.3}", time.0)
}
