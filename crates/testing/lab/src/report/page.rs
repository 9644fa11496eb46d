//! The report as one page that needs nothing else: verdicts, figures, and plots with the faults.

use std::fmt::Write;

use anyhow::Result;
use plotters::prelude::*;

use super::{Figures, Report};

const COLOURS: [RGBColor; 4] =
    [RGBColor(0, 114, 178), RGBColor(213, 94, 0), RGBColor(0, 158, 115), RGBColor(204, 121, 167)];
const FAULT_COLOUR: RGBColor = RGBColor(110, 110, 110);
/// Beyond this many, faults keep their lines but lose their labels.
const LABELLED_FAULTS_MAX: usize = 16;

const STYLE: &str = "body{font:15px system-ui,sans-serif;max-width:64rem;margin:2rem auto;padding:0 1rem}\
    pre{background:#f4f4f2;padding:1rem;overflow-x:auto;font-size:13px}svg{width:100%;height:auto}\
    td,th{text-align:left;vertical-align:top;padding:.15rem 1.5rem .15rem 0}.broken{color:#b00020}";

type Line = (&'static str, fn(&Figures) -> Option<f64>);

const PLOTS: [(&str, &[Line]); 8] = [
    (
        "Seconds to final, by time of proposing",
        &[
            ("p50 at the proposer", |f| f.at_proposer.p50),
            ("worst at the proposer", |f| f.at_proposer.worst),
            ("p99 at the last node", |f| f.everywhere.p99),
        ],
    ),
    (
        "Age of an update on another node, in seconds",
        &[("p50", |f| f.update_age.p50), ("worst", |f| f.update_age.worst)],
    ),
    ("Live nodes", &[("live", |f| Some(f.cost.live_nodes))]),
    (
        "Each node's traffic, in kbit/s",
        &[
            ("mean out", |f| Some(f.cost.kbit_out.mean)),
            ("busiest out", |f| Some(f.cost.kbit_out.busiest)),
            ("busiest in", |f| Some(f.cost.kbit_in.busiest)),
        ],
    ),
    (
        "Packets that each node sends in a second",
        &[
            ("mean", |f| Some(f.cost.packets_out_per_s.mean)),
            ("busiest", |f| Some(f.cost.packets_out_per_s.busiest)),
        ],
    ),
    (
        "Each node's cores",
        &[("mean", |f| Some(f.cost.cores.mean)), ("busiest", |f| Some(f.cost.cores.busiest))],
    ),
    (
        "Each node's memory, in MB",
        &[("mean", |f| Some(f.cost.memory_mb.mean)), ("most", |f| Some(f.cost.memory_mb.busiest))],
    ),
    (
        "Each node's disk, in MB",
        &[("mean", |f| Some(f.cost.disk_mb.mean)), ("most", |f| Some(f.cost.disk_mb.busiest))],
    ),
];

impl Report {
    pub fn page(&self) -> Result<String> {
        let (title, text) = (escape(&self.scenario), escape(&self.to_string()));
        let mut page = format!(
            "<!doctype html><html lang=en><meta charset=utf-8><title>{title}</title>\
             <style>{STYLE}</style><h1>{title}</h1><pre>{text}</pre>\
             <h2>Promises</h2><table><tr><th>Promise<th>Examined<th>Verdict"
        );
        for verdict in &self.verdicts {
            write!(page, "<tr><td>{}<td>{}", verdict.promise, verdict.examined)?;
            let examples: Vec<_> = verdict.examples.iter().map(|example| escape(example)).collect();
            match (verdict.examined, verdict.broken) {
                (0, _) => write!(page, "<td>not put to the test"),
                (_, 0) => write!(page, "<td>held"),
                (_, n) => {
                    write!(page, "<td class=broken>broken {n} times<br>{}", examples.join("<br>"))
                }
            }?;
        }
        page.push_str("</table>");
        for (title, lines) in PLOTS {
            write!(page, "<h2>{title}</h2>{}", self.plot(lines)?)?;
        }
        page.push_str("<h2>Faults</h2><table>");
        for (at, fault) in &self.faults {
            write!(page, "<tr><td>{at:.1} s<td>{}", escape(fault))?;
        }
        Ok(page + "</table></html>")
    }

    fn plot(&self, lines: &[Line]) -> Result<String> {
        let points = |line: &Line| -> Vec<_> {
            let point = |f: &Figures| Some((f.during.start.midpoint(f.during.end), line.1(f)?));
            self.over_time.iter().filter_map(point).collect()
        };
        let top = lines.iter().flat_map(points).map(|point| point.1).fold(1e-3, f64::max) * 1.25;
        let end = self.whole_run.during.end;
        let mut svg = String::new();
        {
            let area = SVGBackend::with_string(&mut svg, (1_000, 260)).into_drawing_area();
            let mut chart = ChartBuilder::on(&area)
                .margin(8)
                .x_label_area_size(24)
                .y_label_area_size(56)
                .build_cartesian_2d(0.0..end, 0.0..top)?;
            let mut mesh = chart.configure_mesh();
            mesh.max_light_lines(0).bold_line_style(BLACK.mix(0.07)).y_labels(5);
            mesh.label_style(("sans-serif", 15))
                .x_label_formatter(&|at| format!("{at:.0} s"))
                .draw()?;
            for ((at, fault), row) in self.faults.iter().filter(|(at, _)| *at < end).zip(0..) {
                chart.draw_series([PathElement::new([(*at, 0.0), (*at, top)], FAULT_COLOUR)])?;
                if self.faults.len() <= LABELLED_FAULTS_MAX {
                    let place = (at + end / 250.0, top * (1.0 - 0.06 * f64::from(row % 3)));
                    let font = ("sans-serif", 14).into_font().color(&FAULT_COLOUR);
                    chart.draw_series([Text::new(fault.clone(), place, font)])?;
                }
            }
            for (line, colour) in lines.iter().zip(COLOURS) {
                let style = colour.stroke_width(2);
                let series = chart.draw_series(LineSeries::new(points(line), style))?;
                series
                    .label(line.0)
                    .legend(move |(x, y)| PathElement::new([(x, y), (x + 18, y)], style));
            }
            let mut legend = chart.configure_series_labels();
            legend.position(SeriesLabelPosition::LowerRight).background_style(WHITE.mix(0.8));
            legend.label_font(("sans-serif", 15)).draw()?;
        }
        Ok(svg)
    }
}

fn escape(text: &str) -> String {
    text.replace('&', "&amp;").replace('<', "&lt;")
}
