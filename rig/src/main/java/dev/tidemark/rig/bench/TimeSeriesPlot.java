package dev.tidemark.rig.bench;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;

/** Draws lag, search latency and request rates from a {@link TimeSeriesFile} as SVG, without the warm-up. */
public final class TimeSeriesPlot {
    private static final int WIDTH = 900;
    private static final int LEFT = 70;
    private static final int RIGHT = 750;
    private static final int TITLE_HEIGHT = 40;
    private static final int PANEL_HEIGHT = 150;
    private static final int PANEL_SPACING = 200;
    private static final int MAX_TIME_LABELS = 10;
    private static final List<String> COLORS =
            List.of("#0072b2", "#e69f00", "#009e73", "#cc79a7", "#d55e00", "#56b4e9", "#000000", "#999999");

    /** {@code values} has NaN for a second without data. */
    private record Line(String label, double[] values) {}

    private record Panel(String title, List<Line> lines) {}

    private final StringBuilder svg = new StringBuilder();
    private final List<CSVRecord> rows;
    private final double[] seconds;

    private TimeSeriesPlot(List<CSVRecord> rows) {
        this.rows = rows;
        this.seconds = readLine("second", "second").values();
    }

    /** {@code labelsBySecond} marks events, such as a kill, with vertical lines. */
    public static String drawPlot(Path csvFile, String title, Map<Integer, String> labelsBySecond) throws IOException {
        CSVFormat format = CSVFormat.DEFAULT.builder().setHeader().get();
        try (CSVParser parser = CSVParser.parse(csvFile, StandardCharsets.UTF_8, format)) {
            List<CSVRecord> rows = parser.stream()
                    .filter(row -> Integer.parseInt(row.get("second")) >= 0)
                    .toList();
            BenchOptions.checkOption(!rows.isEmpty(), "it has no rows after the warm-up");
            TimeSeriesPlot plot = new TimeSeriesPlot(rows);
            return plot.drawPanels(title, plot.listPanels(parser.getHeaderNames()), labelsBySecond);
        } catch (IllegalArgumentException e) {
            throw new IOException(csvFile + " is not a file of 'bench --csv': " + e.getMessage(), e);
        }
    }

    private List<Panel> listPanels(List<String> columns) {
        List<Line> lags = columns.stream()
                .filter(column -> column.matches("lag_.+_max_ms"))
                .map(column -> readLine(column, column.replaceAll("^lag_|_max_ms$", "")))
                .toList();
        List<Panel> panels = new ArrayList<>(List.of(
                new Panel("Maximum lag in each second, ms", lags),
                new Panel(
                        "Search latency, ms",
                        List.of(
                                readLine("search_p50_ms", "p50"),
                                readLine("search_p99_ms", "p99"),
                                readLine("search_max_ms", "maximum"))),
                new Panel(
                        "Requests per second",
                        List.of(
                                readLine("writes", "saved writes"),
                                readLine("searches", "searches"),
                                readLine("failures", "failures")))));
        panels.removeIf(panel -> summarizeValues(panel).getCount() == 0);
        return panels;
    }

    private Line readLine(String column, String label) {
        return new Line(
                label,
                rows.stream()
                        .map(row -> row.get(column))
                        .mapToDouble(text -> text.isEmpty() ? Double.NaN : Double.parseDouble(text))
                        .toArray());
    }

    private static DoubleSummaryStatistics summarizeValues(Panel panel) {
        return panel.lines().stream()
                .flatMapToDouble(line -> Arrays.stream(line.values()))
                .filter(Double::isFinite)
                .summaryStatistics();
    }

    private String drawPanels(String title, List<Panel> panels, Map<Integer, String> labelsBySecond) {
        int height = TITLE_HEIGHT + panels.size() * PANEL_SPACING + 20;
        svg.append("""
                <svg xmlns='http://www.w3.org/2000/svg' viewBox='0 0 %s %s' font-family='sans-serif' font-size='12'>
                <rect width='100%%' height='100%%' fill='white'/>
                """.formatted(WIDTH, height));
        drawText(LEFT, 22, "font-size='15' font-weight='bold'", title);
        for (int index = 0; index < panels.size(); index++) {
            int top = TITLE_HEIGHT + 25 + index * PANEL_SPACING;
            drawPanel(panels.get(index), top);
            for (int second : labelsBySecond.keySet()) {
                drawRule(toX(second), top, toX(second), top + PANEL_HEIGHT, "stroke='#555' stroke-dasharray='4'");
            }
        }
        labelsBySecond.forEach((second, label) -> drawText(toX(second) + 4, TITLE_HEIGHT + 38, "fill='#555'", label));
        drawText((LEFT + RIGHT) / 2.0, height - 6, "text-anchor='middle'", "seconds");
        return svg.append("</svg>\n").toString();
    }

    private void drawPanel(Panel panel, int top) {
        double maxValue = Math.max(1, summarizeValues(panel).getMax());
        double step = chooseStep(maxValue / 5);
        int stepCount = (int) Math.ceil(maxValue / step);
        double scale = PANEL_HEIGHT / (stepCount * step);
        int bottom = top + PANEL_HEIGHT;
        drawText(LEFT, top - 8, "font-weight='bold'", panel.title());
        for (int index = 0; index <= stepCount; index++) {
            double y = bottom - index * step * scale;
            drawRule(LEFT, y, RIGHT, y, "stroke='#ddd'");
            drawText(LEFT - 6, y + 4, "text-anchor='end'", formatNumber(index * step));
        }
        double timeStep = chooseStep(getLastSecond() / MAX_TIME_LABELS);
        for (double second = 0; second <= getLastSecond(); second += timeStep) {
            drawText(toX(second), bottom + 15, "text-anchor='middle'", formatNumber(second));
        }
        for (int index = 0; index < panel.lines().size(); index++) {
            Line line = panel.lines().get(index);
            String color = COLORS.get(index % COLORS.size());
            svg.append("<path fill='none' stroke-width='1.3' stroke='")
                    .append(color)
                    .append("' d='");
            boolean continued = false;
            for (int row = 0; row < seconds.length; row++) {
                double value = line.values()[row];
                if (Double.isFinite(value)) {
                    svg.append(continued ? 'L' : 'M')
                            .append(String.format(Locale.ROOT, "%.1f %.1f", toX(seconds[row]), bottom - value * scale));
                }
                continued = Double.isFinite(value);
            }
            svg.append("'/>\n");
            drawRule(
                    RIGHT + 12,
                    top + 8 + 17 * index,
                    RIGHT + 28,
                    top + 8 + 17 * index,
                    "stroke-width='3' stroke='" + color + "'");
            drawText(RIGHT + 34, top + 12 + 17 * index, "", line.label());
        }
    }

    /** Returns the least whole number that is at least {@code minimum} and is 1, 2 or 5 times a power of 10. */
    private static double chooseStep(double minimum) {
        double power = Math.pow(10, Math.floor(Math.log10(Math.max(1, minimum))));
        return power * (minimum <= power ? 1 : minimum <= 2 * power ? 2 : minimum <= 5 * power ? 5 : 10);
    }

    private double getLastSecond() {
        return Math.max(1, seconds[seconds.length - 1] + 1);
    }

    private double toX(double second) {
        return LEFT + second / getLastSecond() * (RIGHT - LEFT);
    }

    private static String formatNumber(double value) {
        return String.format(Locale.ROOT, "%,.0f", value);
    }

    private void drawRule(double x1, double y1, double x2, double y2, String attributes) {
        svg.append(String.format(Locale.ROOT, "<path d='M%.1f %.1fL%.1f %.1f' %s/>\n", x1, y1, x2, y2, attributes));
    }

    private void drawText(double x, double y, String attributes, String text) {
        String escaped = text.replace("&", "&amp;").replace("<", "&lt;").replace(">", "&gt;");
        svg.append(String.format(Locale.ROOT, "<text x='%.1f' y='%.1f' %s>%s</text>\n", x, y, attributes, escaped));
    }
}
