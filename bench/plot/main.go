// Command plot draws wait against load. It reads the runs.csv of bench/compare
// from standard input and writes SVG to standard output.
//
// It is a module of its own, so that Readgate does not depend on fonts and drawing.
package main

import (
	"cmp"
	"encoding/csv"
	"flag"
	"fmt"
	"image/color"
	"io"
	"log"
	"maps"
	"math"
	"os"
	"slices"
	"strconv"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/font"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/plotutil"
	"gonum.org/v1/plot/vg"
	"gonum.org/v1/plot/vg/draw"
	"gonum.org/v1/plot/vg/vgsvg"
)

func main() {
	log.SetFlags(0)
	workload := flag.String("workload", "peak", "whose runs to draw")
	flag.Parse()
	if err := drawRuns(os.Stdout, os.Stdin, *workload); err != nil {
		log.Fatal(err)
	}
}

// A run is one line of the CSV, by column.
type run map[string]string

func (r run) number(column string) float64 {
	n, _ := strconv.ParseFloat(r[column], 64) // a run without it is left out of the plot
	return n
}

func drawRuns(w io.Writer, r io.Reader, workload string) error {
	lines, err := csv.NewReader(r).ReadAll()
	if err != nil {
		return err
	}
	var systems []string
	runs := map[string][]run{}
	for _, line := range lines[min(1, len(lines)):] {
		r := run{}
		for i, column := range lines[0] {
			r[column] = line[i]
		}
		if r["workload"] != workload || min(r.number("accepts_per_s"), r.number("read_p99_ms"), r.number("commit_p99_ms")) <= 0 {
			continue
		}
		if runs[r["system"]] == nil {
			systems = append(systems, r["system"])
		}
		runs[r["system"]] = append(runs[r["system"]], r)
	}
	if len(systems) == 0 {
		return fmt.Errorf("the input has no run of the workload %s", workload)
	}

	plot.DefaultFont = font.Font{Typeface: "Liberation", Variant: "Sans"}
	canvas := vgsvg.New(11*vg.Inch, 4.2*vg.Inch)
	whole := draw.New(canvas)
	whole.SetColor(color.White)
	whole.Fill(whole.Path())
	tiles := draw.Tiles{Rows: 1, Cols: 2, PadX: 24, PadTop: 8, PadBottom: 8, PadLeft: 8, PadRight: 16}
	for i, kind := range []struct {
		title, column string
		limitMillis   float64
	}{{"Reads", "read_p99_ms", 25}, {"Commits", "commit_p99_ms", 50}} {
		p := newPanel(kind.title, kind.limitMillis)
		for j, system := range systems {
			if err := addSystem(p, j, system, runs[system], kind.column); err != nil {
				return err
			}
		}
		// The margin on the left is for the legend.
		p.X.Min, p.X.Max = p.X.Min/2.5, p.X.Max*1.2
		p.Y.Min, p.Y.Max = min(p.Y.Min, kind.limitMillis)/1.3, max(p.Y.Max, kind.limitMillis)*1.3
		p.Draw(tiles.At(whole, i, 0))
	}
	_, err = canvas.WriteTo(w)
	return err
}

func newPanel(title string, limitMillis float64) *plot.Plot {
	p := plot.New()
	p.Title.Text, p.X.Label.Text, p.Y.Label.Text = title, "accepted commits per second", "p99 wait, ms"
	p.X.Scale, p.X.Tick.Marker = plot.LogScale{}, plot.TickerFunc(roundTicks)
	p.Y.Scale, p.Y.Tick.Marker = plot.LogScale{}, plot.TickerFunc(roundTicks)
	p.Legend.Top, p.Legend.Left = true, true
	grid := plotter.NewGrid()
	grid.Vertical.Color, grid.Horizontal.Color = color.Gray{Y: 230}, color.Gray{Y: 230}
	limit := plotter.NewFunction(func(float64) float64 { return limitMillis })
	limit.Dashes = plotutil.Dashes(1)
	p.Add(grid, limit)
	p.Legend.Add(fmt.Sprintf("limit, %g ms", limitMillis), limit)
	return p
}

// addSystem draws every run as a point, and joins each round's in order of load.
func addSystem(p *plot.Plot, index int, system string, runs []run, column string) error {
	slices.SortFunc(runs, func(a, b run) int { return cmp.Compare(a.number("load"), b.number("load")) })
	rounds := map[string]plotter.XYs{}
	for _, r := range runs {
		rounds[r["round"]] = append(rounds[r["round"]], plotter.XY{X: r.number("accepts_per_s"), Y: r.number(column)})
	}
	for i, round := range slices.Sorted(maps.Keys(rounds)) {
		line, points, err := plotter.NewLinePoints(rounds[round])
		if err != nil {
			return err
		}
		line.Color = plotutil.DarkColors[index%len(plotutil.DarkColors)]
		points.Color, points.Shape = line.Color, plotutil.Shape(index)
		if p.Add(line, points); i == 0 {
			p.Legend.Add(system, line, points)
		}
	}
	return nil
}

// roundTicks marks 1, 2 and 5 times each power of ten.
func roundTicks(low, high float64) (ticks []plot.Tick) {
	for power := int(math.Floor(math.Log10(low))); math.Pow10(power) <= high; power++ {
		for _, factor := range []float64{1, 2, 5} {
			if value := factor * math.Pow10(power); low <= value && value <= high {
				ticks = append(ticks, plot.Tick{Value: value, Label: strconv.FormatFloat(value, 'f', max(-power, 0), 64)})
			}
		}
	}
	return ticks
}
