package bench

import (
	"bytes"
	"fmt"
	"html"
	"math"

	"mosaiccommons.example/hypermesh/internal/lab/history"
)

// The geometry of the plot, in pixels. The latency axis is logarithmic.
const (
	plotWidth, plotHeight = 960, 440
	plotLeft, plotRight   = 80.0, 930.0
	plotTop, plotBottom   = 70.0, 390.0
	infiniteLevel         = plotTop - 18
	maxLabelledFaults     = 12 // beyond it, faults of a single relay, which are churn, are not marked
)

// plot draws latency against the time of the scheduled send.
type plot struct {
	bytes.Buffer
	seconds              float64
	minDecade, maxDecade float64
}

func (p *plot) getX(second float64) float64 { return plotLeft + (plotRight-plotLeft)*second/p.seconds }

func (p *plot) getY(latency history.Milliseconds) float64 {
	if latency == history.Infinite {
		return infiniteLevel
	}
	return plotBottom - (plotBottom-plotTop)*max(math.Log10(float64(latency))-p.minDecade, 0)/(p.maxDecade-p.minDecade)
}

func (p *plot) drawText(x, y float64, attributes, text string) {
	fmt.Fprintf(p, "<text x=\"%.1f\" y=\"%.1f\" %s>%s</text>\n", x, y, attributes, html.EscapeString(text))
}

// DrawPlot returns an SVG image of each second's median and p99 latency, with the faults marked.
func (r *Result) DrawPlot() []byte {
	p := &plot{seconds: float64(max(len(r.Timeline), 1)), minDecade: 1, maxDecade: 2}
	for _, point := range r.Timeline {
		for _, latency := range []history.Milliseconds{point.P50, point.P99} {
			if decade := math.Log10(float64(latency)); !math.IsInf(decade, 0) {
				p.minDecade, p.maxDecade = min(p.minDecade, math.Floor(decade)), max(p.maxDecade, math.Ceil(decade))
			}
		}
	}
	fmt.Fprintf(p, `<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 %d %d" font-family="sans-serif" font-size="12">`+"\n", plotWidth, plotHeight)
	p.WriteString(`<rect width="100%" height="100%" fill="white"/>` + "\n")
	p.drawText(plotLeft, 26, `font-size="15"`, fmt.Sprintf("%d relays, %d messages: p99 %v, worst 10 s window %v", r.Relays, r.Sent, r.P99, r.WorstWindowP99))
	p.drawAxes()
	p.drawFaults(r.Faults)
	p.drawSeries(r.Timeline, "p50", "#2166ac", plotRight-70, func(point history.TimelinePoint) history.Milliseconds { return point.P50 })
	p.drawSeries(r.Timeline, "p99", "#b2182b", plotRight-25, func(point history.TimelinePoint) history.Milliseconds { return point.P99 })
	p.WriteString("</svg>\n")
	return p.Bytes()
}

func (p *plot) drawAxes() {
	drawLevel := func(latency history.Milliseconds, label string) {
		fmt.Fprintf(p, "<path d=\"M%v %.1fH%v\" stroke=\"#ddd\"/>\n", plotLeft, p.getY(latency), plotRight)
		p.drawText(plotLeft-8, p.getY(latency)+4, `text-anchor="end"`, label)
	}
	drawLevel(history.Infinite, "infinite")
	for decade := int(p.minDecade); decade <= int(p.maxDecade); decade++ {
		drawLevel(history.Milliseconds(math.Pow10(decade)), fmt.Sprintf("%.*f ms", max(-decade, 0), math.Pow10(decade)))
	}
	step := math.Pow10(int(math.Log10(max(p.seconds/2, 1))))
	for second := 0.0; second <= p.seconds; second += step {
		p.drawText(p.getX(second), plotBottom+18, `text-anchor="middle"`, fmt.Sprint(second))
	}
	p.drawText((plotLeft+plotRight)/2, plotBottom+38, `text-anchor="middle"`, "scheduled send (s)")
}

func (p *plot) drawFaults(faults []FaultSummary) {
	labelCount := 0
	for _, fault := range faults {
		if fault.Second > p.seconds || (fault.RelayCount == 1 && len(faults) > maxLabelledFaults) {
			continue
		}
		label := string(fault.Action)
		if fault.RelayCount > 0 {
			label += fmt.Sprintf(" %d", fault.RelayCount)
		}
		fmt.Fprintf(p, "<path d=\"M%.1f %vV%v\" stroke=\"#888\" stroke-dasharray=\"3 3\"/>\n", p.getX(fault.Second), infiniteLevel, plotBottom)
		p.drawText(p.getX(fault.Second)+4, plotTop+14*float64(1+labelCount%4), `fill="#555"`, label)
		labelCount++
	}
}

func (p *plot) drawSeries(timeline []history.TimelinePoint, name, colour string, legendX float64, getLatency func(history.TimelinePoint) history.Milliseconds) {
	fmt.Fprintf(p, `<polyline fill="none" stroke="%s" stroke-width="1.5" points="`, colour)
	for _, point := range timeline {
		if point.Eligible > 0 {
			fmt.Fprintf(p, "%.1f,%.1f ", p.getX(float64(point.Second)+0.5), p.getY(getLatency(point)))
		}
	}
	p.WriteString("\"/>\n")
	p.drawText(legendX, 26, fmt.Sprintf(`fill="%s" font-weight="bold"`, colour), name)
}
