package report

import (
	"fmt"
	"html"
	"math"
	"slices"
	"strings"

	"github.com/vokalo-live/vokalo/internal/lab/verify"
)

// Chart geometry in SVG user units.
const (
	chartWidth       = 900
	narrowChartWidth = 360 // for a phone
	lineHeight       = 18
	marginLeft       = 56
	marginRight      = 20
	marginTop        = 66 // with one line each for the title and the legend
	marginBottom     = 28
	characterWidth   = 6.6
)

const chartStyle = `svg{color:#222;background:#fff;--fault:#a00}@media(prefers-color-scheme:dark){svg{color:#ddd;background:#16181c;--fault:#ff8a80}}`

type traceStyle int

const (
	styleLine traceStyle = iota
	styleDashed
	// styleSamples is a line that is interrupted at each 0, which stands for no sample.
	styleSamples
	// styleArea is stacked on the areas before it.
	styleArea
)

// trace is one value per second. Value i is drawn at the end of second i.
type trace struct {
	name, color string
	style       traceStyle
	values      []float64
}

// chart is a plot over the time of a run, with the faults marked.
type chart struct {
	title       string
	height      float64
	secondCount int
	traces      []trace
	faults      []verify.FaultMark
}

// canvas maps a chart's data to coordinates and collects its markup.
type canvas struct {
	strings.Builder
	maxSecond, maxValue float64
	width, top, bottom  float64
}

func (c *canvas) scaleX(second float64) float64 {
	return marginLeft + second/c.maxSecond*(c.width-marginLeft-marginRight)
}

func (c *canvas) scaleY(value float64) float64 {
	return c.bottom - value/c.maxValue*(c.bottom-c.top)
}

func (c *canvas) drawText(x, y float64, attributes, text string) {
	fmt.Fprintf(c, "<text x=\"%.1f\" y=\"%.1f\" %s>%s</text>\n", x, y, attributes, html.EscapeString(text))
}

func (c *canvas) drawLine(x1, y1, x2, y2 float64, attributes string) {
	fmt.Fprintf(c, "<path d=\"M%.1f %.1fL%.1f %.1f\" %s/>\n", x1, y1, x2, y2, attributes)
}

func (c *canvas) listPoints(values []float64) []string {
	points := make([]string, len(values))
	for index, value := range values {
		points[index] = fmt.Sprintf("%.1f,%.1f", c.scaleX(float64(index+1)), c.scaleY(value))
	}
	return points
}

func (t trace) formatPaint() string {
	switch t.style {
	case styleArea:
		return fmt.Sprintf(`fill="%s" fill-opacity="0.35"`, t.color)
	case styleDashed:
		return fmt.Sprintf(`fill="none" stroke="%s" stroke-width="1.5" stroke-dasharray="5 4"`, t.color)
	}
	return fmt.Sprintf(`fill="none" stroke="%s" stroke-width="2" stroke-linejoin="round" stroke-linecap="round"`, t.color)
}

// splitPoints returns the runs of points that are connected.
func (t trace) splitPoints(points []string) [][]string {
	if t.style != styleSamples {
		return [][]string{points}
	}
	var runs [][]string
	for index, value := range t.values {
		if value > 0 && (index == 0 || t.values[index-1] == 0) {
			runs = append(runs, []string{points[index]}) // repeated, so that a single sample shows as a dot
		}
		if value > 0 {
			runs[len(runs)-1] = append(runs[len(runs)-1], points[index])
		}
	}
	return runs
}

// renderSVG returns a standalone SVG document with no script or external reference.
func (c chart) renderSVG(width float64) string {
	// upperEdges holds the values to draw: for an area, its stacked upper edge.
	upperEdges, stacked, peak := make([][]float64, len(c.traces)), make([]float64, c.secondCount), 1.0
	for index, entry := range c.traces {
		upperEdges[index] = entry.values
		if entry.style == styleArea {
			for second, value := range entry.values {
				stacked[second] += value
			}
			upperEdges[index] = slices.Clone(stacked)
		}
		peak = slices.Max(append([]float64{peak}, upperEdges[index]...))
	}
	valueStep := chooseStep(peak, 5)
	output := &canvas{maxSecond: float64(max(1, c.secondCount)), maxValue: math.Ceil(peak*1.02/valueStep) * valueStep}
	output.width, output.top = width, marginTop
	output.drawTitle(c.title)
	output.drawLegend(c.traces)
	height := c.height + output.top - marginTop
	output.bottom = height - marginBottom
	output.drawAxes(valueStep)
	lowerEdge := make([]float64, c.secondCount)
	for index, entry := range c.traces {
		points, element := output.listPoints(upperEdges[index]), "polyline"
		if entry.style == styleArea {
			returnPath := output.listPoints(lowerEdge)
			slices.Reverse(returnPath)
			points, element, lowerEdge = append(points, returnPath...), "polygon", upperEdges[index]
		}
		for _, run := range entry.splitPoints(points) {
			fmt.Fprintf(output, "<%s points=\"%s\" %s/>\n", element, strings.Join(run, " "), entry.formatPaint())
		}
	}
	output.drawFaults(c.faults)
	const format = `<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 %g %g" width="%[1]g" height="%[2]g" role="img" ` +
		`font-family="sans-serif" font-size="12" fill="currentColor">` + "\n<title>%s</title>\n<style>%s</style>\n%s</svg>\n"
	return fmt.Sprintf(format, width, height, html.EscapeString(c.title), chartStyle, output.String())
}

// drawTitle and drawLegend lower c.top for each further line that they need.
func (c *canvas) drawTitle(title string) {
	const boldCharacterWidth, attributes = 1.25 * characterWidth, `font-size="14" font-weight="bold"`
	line := ""
	for word := range strings.FieldsSeq(title) {
		if line != "" && marginLeft+boldCharacterWidth*float64(len(line+word)) > c.width {
			c.drawText(marginLeft, c.top-46, attributes, strings.TrimSpace(line))
			c.top, line = c.top+lineHeight, ""
		}
		line += word + " "
	}
	c.drawText(marginLeft, c.top-46, attributes, strings.TrimSpace(line))
}

func (c *canvas) drawAxes(valueStep float64) {
	for value := 0.0; value <= c.maxValue+valueStep/2; value += valueStep {
		c.drawLine(c.scaleX(0), c.scaleY(value), c.scaleX(c.maxSecond), c.scaleY(value), `stroke="#888" stroke-opacity="0.3"`)
		c.drawText(marginLeft-6, c.scaleY(value)+4, `text-anchor="end"`, formatTick(value))
	}
	for second, step := 0.0, chooseStep(c.maxSecond, c.width/75); second <= c.maxSecond; second += step {
		c.drawLine(c.scaleX(second), c.bottom, c.scaleX(second), c.bottom+4, `stroke="#888"`)
		c.drawText(c.scaleX(second), c.bottom+18, `text-anchor="middle"`, fmt.Sprintf("%.5g s", second))
	}
}

func (c *canvas) drawLegend(traces []trace) {
	x := float64(marginLeft)
	for _, entry := range traces {
		if x+23+characterWidth*float64(len(entry.name)) > c.width {
			x, c.top = marginLeft, c.top+lineHeight
		}
		y := c.top - 30
		if entry.style == styleArea {
			fmt.Fprintf(c, "<rect x=\"%.1f\" y=\"%g\" width=\"18\" height=\"10\" %s/>\n", x, y-5, entry.formatPaint())
		} else {
			c.drawLine(x, y, x+18, y, entry.formatPaint())
		}
		c.drawText(x+23, y+4, "", entry.name)
		x += 40 + characterWidth*float64(len(entry.name))
	}
}

// drawFaults marks each fault's start with a line and its length with a bar. The
// label is the fault's index, followed by its action where it fits.
func (c *canvas) drawFaults(faults []verify.FaultMark) {
	for _, fault := range faults {
		x, label := c.scaleX(fault.StartS), fmt.Sprintf("#%d %s", fault.Index, fault.Action)
		labelEnd := x + characterWidth*float64(len(label))
		if labelEnd > c.width || slices.ContainsFunc(faults, func(other verify.FaultMark) bool {
			return other.StartS > fault.StartS && c.scaleX(other.StartS) < labelEnd
		}) {
			label = fmt.Sprintf("#%d", fault.Index)
		}
		c.drawLine(x, c.top-2, x, c.bottom, `style="stroke:var(--fault)" stroke-opacity="0.6" stroke-dasharray="2 3"`)
		c.drawLine(x, c.top-2, max(x+2, c.scaleX(fault.EndS)), c.top-2, `style="stroke:var(--fault)" stroke-opacity="0.5" stroke-width="4"`)
		c.drawText(x-2, c.top-8, `style="fill:var(--fault)" font-size="11"`, label)
	}
}

// chooseStep returns the smallest of 1, 2 or 5 times a power of ten that divides
// extent into at most maxTickCount intervals.
func chooseStep(extent, maxTickCount float64) float64 {
	magnitude := math.Pow(10, math.Floor(math.Log10(extent/maxTickCount)))
	for _, factor := range []float64{1, 2, 5} {
		if extent/(factor*magnitude) <= maxTickCount {
			return factor * magnitude
		}
	}
	return 10 * magnitude
}

func formatTick(value float64) string {
	switch {
	case value >= 1e6:
		return fmt.Sprintf("%.4gM", value/1e6)
	case value >= 1e3:
		return fmt.Sprintf("%.4gk", value/1e3)
	}
	return fmt.Sprintf("%.4g", value)
}
