//! The metrics of one edge node or device, as its birth declared them.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, bail};
use srad_types::constants::BDSEQ;
use srad_types::payload::{DataType, Metric, Payload, metric, property_value};
use tidewatch_api_types::{Quality, Scalar, Time, Update};
use tidewatch_bridge::{Change, check_texts};
use tidewatch_fleet::{Hash, Timestamp};
use tidewatch_observed::Value;
use tidewatch_observed::state::limits::UNIT_BYTES_MAX;

use crate::payload::{quality_of_code, quality_of_word};

/// A key is no longer. It also bounds how deep templates can nest.
const NAME_BYTES_MAX: usize = 256;

pub struct Metrics {
    keys: String,
    declared: BTreeMap<String, Declared>,
    /// The names that have each alias, by the template that they are members of. Instances may share one.
    aliases: BTreeMap<(u64, String), BTreeSet<String>>,
    /// Some data has come with no name.
    relies_on_aliases: bool,
    /// A requested birth has given these aliases.
    pub is_confirmed: bool,
    /// Some data was dated before a value that it replaced.
    pub has_gone_back: bool,
}

struct Declared {
    datatype: DataType,
    /// Data does not repeat it. It is empty for none, which takes away that of an earlier life.
    unit: String,
    /// Its last reading that was not historical.
    live: Option<Update>,
    /// The latest time of such a reading, but never ahead of the bridge's clock.
    reached: Option<Time>,
}

/// What one payload has led to so far.
struct Pass<'a> {
    is_birth: bool,
    changes: &'a mut Vec<Change>,
    all_declared: bool,
    /// Each metric's historical values since its last live one.
    past: BTreeMap<String, Vec<Update>>,
    /// The aliases that could have meant several metrics.
    unclear: BTreeSet<(u64, String)>,
}

/// What a metric says of its value. A template says it of all its members.
#[derive(Clone, Copy)]
struct Terms {
    time: Option<u64>,
    is_historical: bool,
    is_null: bool,
    quality: Quality,
}

impl Terms {
    fn of(metric: &Metric, outer: Terms) -> Terms {
        Terms {
            time: metric.timestamp.or(outer.time),
            is_historical: metric.is_historical() || outer.is_historical,
            is_null: metric.is_null() || metric.value.is_none() || outer.is_null,
            quality: worse(quality(metric), outer.quality),
        }
    }

    fn source_time(self) -> Option<Time> {
        self.time.map(|ms| Timestamp(ms).into())
    }
}

impl Metrics {
    pub fn born(keys: String, birth: &Payload, changes: &mut Vec<Change>) -> Metrics {
        let (declared, aliases) = Default::default();
        let mut metrics = Metrics {
            keys,
            declared,
            aliases,
            relies_on_aliases: false,
            is_confirmed: true,
            has_gone_back: false,
        };
        metrics.take(birth, true, changes);
        metrics
    }

    /// Returns whether the birth had declared them all.
    pub fn update(&mut self, data: &Payload, changes: &mut Vec<Change>) -> bool {
        self.take(data, false, changes)
    }

    /// So that no history brings one of them back as good.
    pub fn make_stale(&mut self) {
        for live in self.declared.values_mut().filter_map(|it| it.live.as_mut()) {
            live.quality = live.quality.map(|own| worse(own, Quality::Stale));
        }
    }

    pub fn relies_on_aliases(&self) -> bool {
        self.relies_on_aliases
    }

    pub fn wants_confirming(&self) -> bool {
        self.relies_on_aliases && !self.is_confirmed
    }

    pub fn digest_of_aliases(&self) -> Hash {
        Hash::of("aliases", &(&self.keys, &self.aliases))
    }

    pub fn len(&self) -> usize {
        self.declared.len()
    }

    pub fn has_any_under(&self, folder: &str) -> bool {
        let mut from = self.declared.range(folder.to_owned()..);
        from.next().is_some_and(|(name, _)| name.starts_with(folder))
    }

    fn take(&mut self, payload: &Payload, is_birth: bool, changes: &mut Vec<Change>) -> bool {
        let (time, past) = (payload.timestamp, BTreeMap::new());
        let mut pass =
            Pass { is_birth, changes, all_declared: true, past, unclear: BTreeSet::new() };
        let terms = Terms { time, is_historical: false, is_null: false, quality: Quality::Good };
        self.take_all("", &payload.metrics, terms, &mut pass);
        for (name, past) in pass.past {
            // With no live value, the old one is marked as no present reading.
            let old = || Some(Update { quality: Some(Quality::Bad), ..past.last()?.clone() });
            let present = self.declared[&name].live.clone().or_else(old);
            pass.changes.extend(present.map(|present| Change::Backfill { past, present }));
        }
        pass.all_declared
    }

    fn take_all(&mut self, folder: &str, metrics: &[Metric], outer: Terms, pass: &mut Pass) {
        for metric in metrics {
            let named = metric.name.as_ref().filter(|name| !name.is_empty());
            let name = named.map(|name| format!("{folder}{name}"));
            let alias = metric.alias.filter(|_| name.is_none());
            self.relies_on_aliases |= alias.is_some();
            let meant = alias.into_iter().flat_map(|it| self.meant_by(it, folder)).take(2);
            let mut meant = Vec::from_iter(meant.cloned());
            if let Some(alias) = alias.filter(|_| meant.len() > 1) {
                self.doubt_alias((alias, folder), Terms::of(metric, outer), pass);
                continue;
            }
            let name = name.or(meant.pop());
            let Some(name) = name.filter(|name| name.len() <= NAME_BYTES_MAX) else {
                pass.all_declared = false;
                let why = format!("a metric has no usable name, and the alias {:?}", metric.alias);
                pass.changes.push(Change::dropped(&self.keys, why));
                continue;
            };
            if let Some(alias) = metric.alias.filter(|_| pass.is_birth) {
                self.aliases.entry((alias, folder.into())).or_default().insert(name.clone());
            }
            let mut terms = Terms::of(metric, outer);
            if alias.is_some() && !self.is_confirmed {
                terms.quality = worse(terms.quality, Quality::Uncertain);
            }
            if let Err(why) = self.take_one(&name, metric, terms, pass) {
                pass.changes.push(Change::dropped(&format!("{}{name}", self.keys), why));
                // The value that it replaces must not pass for the present one.
                let live = self.declared.get_mut(&name).and_then(|it| it.live.as_mut());
                if let Some(live) = live.filter(|_| !terms.is_historical) {
                    lower(live, Quality::Bad, terms, pass);
                }
            }
        }
    }

    /// The folder's own metrics that have this alias, or else those of the templates within it.
    fn meant_by(&self, alias: u64, folder: &str) -> impl Iterator<Item = &String> {
        let key = (alias, folder.to_owned());
        let count = if self.aliases.contains_key(&key) { 1 } else { usize::MAX };
        let from = self.aliases.range(key..).take(count);
        from.take_while(move |((it, of), _)| *it == alias && of.starts_with(folder))
            .flat_map(|it| it.1)
    }

    /// One of them has a new value, and nothing tells which.
    fn doubt_alias(&mut self, (alias, folder): (u64, &str), terms: Terms, pass: &mut Pass) {
        let why = format!("several metrics have the alias {alias}");
        pass.changes.push(Change::dropped(&self.keys, why));
        if terms.is_historical || !pass.unclear.insert((alias, folder.into())) {
            return;
        }
        for name in Vec::from_iter(self.meant_by(alias, folder).cloned()) {
            self.lower_members(&format!("{name}/"), Terms { is_null: true, ..terms }, pass);
            if let Some(live) = self.declared.get_mut(&name).and_then(|it| it.live.as_mut()) {
                lower(live, Quality::Bad, terms, pass);
            }
        }
    }

    /// A template's data need name only the members that changed, and what it says is of the others too.
    fn lower_members(&mut self, folder: &str, terms: Terms, pass: &mut Pass) {
        let quality = if terms.is_null { Quality::Bad } else { terms.quality };
        if terms.is_historical || quality == Quality::Good {
            return;
        }
        let from = self.declared.range_mut(folder.to_owned()..);
        let members = from.take_while(|(name, _)| name.starts_with(folder));
        for live in members.filter_map(|(_, member)| member.live.as_mut()) {
            lower(live, quality, terms, pass);
        }
    }

    fn take_one(
        &mut self,
        name: &str,
        metric: &Metric,
        terms: Terms,
        pass: &mut Pass,
    ) -> Result<()> {
        if name == BDSEQ || name.starts_with("Node Control/") {
            return Ok(());
        }
        if let Some(metric::Value::TemplateValue(template)) = &metric.value {
            if !template.is_definition() {
                let folder = format!("{name}/");
                self.take_all(&folder, &template.metrics, terms, pass);
                self.lower_members(&folder, terms, pass);
            }
            return Ok(());
        }
        let declares = pass.is_birth && !(terms.is_historical && self.declared.contains_key(name));
        if declares {
            let datatype = DataType::try_from(metric.datatype() as i32).unwrap_or_default();
            self.declared.insert(
                name.into(),
                Declared { datatype, unit: String::new(), live: None, reached: None },
            );
        }
        let Some(declared) = self.declared.get_mut(name) else {
            let folder = format!("{name}/");
            if terms.is_null && self.has_any_under(&folder) {
                self.lower_members(&folder, terms, pass);
                return Ok(());
            }
            pass.all_declared = false;
            bail!("its birth did not declare it");
        };
        // A birth that moved its alias may have been lost.
        if metric.name().is_empty()
            && ![0, declared.datatype as u32].contains(&metric.datatype())
            && declared.datatype != DataType::Unknown
        {
            pass.all_declared = false;
            bail!("its birth gave that alias another type");
        }
        let given = match property(metric, "engUnit") {
            Some(property_value::Value::StringValue(unit)) => Some(unit),
            _ => None,
        };
        // One that no node takes is not copied into each later reading.
        if let Some(unit) = given.filter(|_| declares || !terms.is_historical) {
            declared.unit = if unit.len() <= UNIT_BYTES_MAX { unit.clone() } else { String::new() };
        }
        let key = format!("{}{name}", self.keys);
        let value = if terms.is_null { None } else { value(metric, declared.datatype)? };
        let (set, quality, unit) = match (value, &declared.live) {
            (Some(value), _) => {
                (Some(Scalar(value)), terms.quality, given.or(Some(&declared.unit)).cloned())
            }
            // A null takes a few bytes, so a run of them must not each copy a long text.
            (None, Some(Update { set: Some(Scalar(Value::Text(_))), quality, .. }))
                if *quality == Some(Quality::Bad) || terms.is_historical =>
            {
                return Ok(());
            }
            (None, Some(live)) => (live.set.clone(), Quality::Bad, live.unit.clone()),
            (None, None) => {
                pass.changes
                    .extend((declares && !terms.is_historical).then_some(Change::Down(key)));
                return Ok(());
            }
        };
        let (source_time, mut quality) = (terms.source_time(), Some(quality));
        if let Some(Time(time)) = source_time.filter(|_| !terms.is_historical) {
            // It is from a backlog, or its clock was set back, and nothing tells which.
            if declared.reached.is_some_and(|it| time < it.0) {
                quality = quality.map(|own| worse(own, Quality::Stale));
                self.has_gone_back = true;
            } else {
                declared.reached = Some(Time(time.min(jiff::Timestamp::now())));
            }
        }
        let update = Update { key, set, source_time, quality, unit, ..Update::default() };
        check_texts(&update)?;
        if terms.is_historical {
            pass.past.entry(name.into()).or_default().push(update);
            return Ok(());
        }
        declared.live = Some(update.clone());
        pass.changes.push(match pass.past.remove(name) {
            Some(past) => Change::Backfill { past, present: update },
            None => Change::Update(update),
        });
        Ok(())
    }
}

/// `None` if its source has no value just now. Signed integers travel in unsigned fields.
fn value(metric: &Metric, datatype: DataType) -> Result<Option<Value>> {
    use metric::Value::*;
    let integer = |bits: u64| match datatype {
        DataType::Int8 => Value::Int((bits as i8).into()),
        DataType::Int16 => Value::Int((bits as i16).into()),
        DataType::Int32 => Value::Int((bits as i32).into()),
        DataType::Int64 => Value::Int(bits as i64),
        DataType::DateTime => Value::Text(Time::from(Timestamp(bits)).to_string()),
        _ => bits.try_into().map_or(Value::Large(bits), Value::Int),
    };
    let finite = |number: f64| number.is_finite().then_some(Value::Float(number));
    Ok(match metric.value.as_ref() {
        None => None,
        Some(&IntValue(bits)) => Some(integer(bits.into())),
        Some(&LongValue(bits)) => Some(integer(bits)),
        // By way of its digits, or 11.4 would become 11.399999618530273.
        Some(FloatValue(number)) => finite(number.to_string().parse()?),
        Some(&DoubleValue(number)) => finite(number),
        Some(&BooleanValue(truth)) => Some(Value::Bool(truth)),
        Some(StringValue(text)) => Some(Value::Text(text.clone())),
        Some(_) => bail!("a reading can't be of type {}", datatype.as_str_name()),
    })
}

fn quality(metric: &Metric) -> Quality {
    use property_value::Value::*;
    match property(metric, "Quality") {
        None | Some(BooleanValue(true)) => Quality::Good,
        Some(BooleanValue(false)) => Quality::Bad,
        Some(&IntValue(code)) => quality_of_code(code),
        // A negative code of 32 bits fills the rest with ones.
        Some(&LongValue(code)) if code >> 32 == 0 || code as i32 as u64 == code => {
            quality_of_code(code as u32)
        }
        Some(StringValue(word)) => quality_of_word(word),
        Some(_) => Quality::Uncertain,
    }
}

fn lower(live: &mut Update, quality: Quality, terms: Terms, pass: &mut Pass) {
    let lowered = live.quality.map(|own| worse(own, quality));
    if lowered != live.quality {
        (live.quality, live.source_time) = (lowered, terms.source_time());
        pass.changes.push(Change::Update(live.clone()));
    }
}

fn worse(one: Quality, other: Quality) -> Quality {
    let worst_first = [Quality::Bad, Quality::Stale, Quality::Uncertain];
    worst_first.into_iter().find(|it| [one, other].contains(it)).unwrap_or(Quality::Good)
}

fn property<'a>(metric: &'a Metric, name: &str) -> Option<&'a property_value::Value> {
    let properties = metric.properties.as_ref()?;
    let at = properties.keys.iter().position(|key| key.eq_ignore_ascii_case(name))?;
    properties.values.get(at)?.value.as_ref()
}
