//! Line charts, side by side in one SVG file.

use anyhow::Result;
use plotters::prelude::*;

const PANEL_SIZE: (u32, u32) = (360, 320);
const COLOURS: [RGBColor; 4] =
    [RGBColor(0, 114, 178), RGBColor(213, 94, 0), RGBColor(0, 158, 115), RGBColor(204, 121, 167)];

pub struct Panel {
    pub title: String,
    /// Horizontal, then vertical.
    pub axis_labels: [&'static str; 2],
    pub series: Vec<Series>,
}

pub struct Series {
    pub label: &'static str,
    pub points: Vec<(f64, f64)>,
}

impl Series {
    pub fn new(label: &'static str) -> Self {
        Self { label, points: Vec::new() }
    }
}

pub fn write_plot(path: &str, panels: &[Panel]) -> Result<()> {
    let root = SVGBackend::new(path, (PANEL_SIZE.0 * panels.len() as u32, PANEL_SIZE.1))
        .into_drawing_area();
    root.fill(&WHITE)?;
    for (area, panel) in root.split_evenly((1, panels.len())).iter().zip(panels) {
        let points = panel.series.iter().flat_map(|series| &series.points);
        let (max_x, max_y) =
            points.fold((0.0, 0.0), |(x, y), point| (point.0.max(x), point.1.max(y)));
        let mut chart = ChartBuilder::on(area)
            .caption(&panel.title, ("sans-serif", 17))
            .margin(12)
            .x_label_area_size(36)
            .y_label_area_size(56)
            .build_cartesian_2d(0.8..max_x + 0.2, 0.0..max_y * 1.1)?;
        let [x_label, y_label] = panel.axis_labels;
        chart
            .configure_mesh()
            .max_light_lines(0)
            .x_labels(5)
            .x_label_formatter(&|x| format!("{x:.0}"))
            .x_desc(x_label)
            .y_desc(y_label)
            .draw()?;
        for (series, colour) in panel.series.iter().zip(COLOURS) {
            let style = colour.filled().stroke_width(2);
            chart
                .draw_series(LineSeries::new(series.points.clone(), style).point_size(3))?
                .label(series.label)
                .legend(move |(x, y)| PathElement::new([(x, y), (x + 16, y)], style));
        }
        chart.configure_series_labels().position(SeriesLabelPosition::LowerLeft).draw()?;
    }
    Ok(root.present()?)
}
