//! The measurements as four small charts, each with a line for either side of the cut.

use std::path::Path;

use anyhow::Result;
use plotters::prelude::*;

use super::Sample;

type Measure = fn(&Sample) -> Option<usize>;

const CHARTS: [(&str, Measure); 4] = [
    ("Memory", |sample| sample.memory),
    ("Decision log", |sample| Some(sample.disk.as_ref()?.decision_log)),
    ("Observed log and history", |sample| Some(sample.disk.as_ref()?.observed)),
    ("The final order, which is never discarded", |sample| Some(sample.disk.as_ref()?.store)),
];
const SIDES: [(&str, bool, RGBColor); 2] =
    [("connected", false, RGBColor(0, 114, 178)), ("cut off", true, RGBColor(213, 94, 0))];

pub fn draw(samples: &[Sample], path: &Path) -> Result<()> {
    let page = SVGBackend::new(path, (1000, 600)).into_drawing_area();
    page.fill(&WHITE)?;
    let hours = samples.last().map_or(1, |sample| sample.hour);
    for (area, (title, measure)) in page.split_evenly((2, 2)).iter().zip(CHARTS) {
        let megabytes = |sample: &Sample| Some(measure(sample)? as f64 / 1e6);
        let top = samples.iter().filter_map(megabytes).fold(0.0, f64::max) * 1.3;
        let mut chart = ChartBuilder::on(area)
            .caption(title, ("sans-serif", 20))
            .margin(12)
            .x_label_area_size(40)
            .y_label_area_size(55)
            .build_cartesian_2d(0..hours, 0.0..top)?;
        let mut mesh = chart.configure_mesh();
        mesh.light_line_style(TRANSPARENT).y_labels(6).label_style(("sans-serif", 15));
        mesh.x_desc("hours of the cut").y_desc("MB on one node").draw()?;
        for (name, cut_off, colour) in SIDES {
            let side = samples.iter().filter(|sample| sample.cut_off == cut_off);
            let points = side.filter_map(|sample| Some((sample.hour, megabytes(sample)?)));
            let style = colour.filled().stroke_width(2);
            let series = chart.draw_series(LineSeries::new(points, style).point_size(2))?;
            series.label(name).legend(move |(x, y)| PathElement::new([(x, y), (x + 20, y)], style));
        }
        let mut legend = chart.configure_series_labels();
        legend.position(SeriesLabelPosition::UpperLeft).label_font(("sans-serif", 15)).draw()?;
    }
    Ok(page.present()?)
}
