// Package progress reports the progress of long work: as a bar on a terminal, and otherwise as
// occasional lines that suit a log file. Short work is not reported.
package progress

import (
	"cmp"
	"fmt"
	"io"
	"os"
	"sync"
	"time"

	"github.com/schollz/progressbar/v3"
	"golang.org/x/term"
)

const (
	initialDelay   = time.Second
	redrawInterval = 100 * time.Millisecond
	lineInterval   = 5 * time.Second
)

// Meter reports one task. One goroutine updates it, and any may close it.
type Meter struct {
	mutex            sync.Mutex
	output           io.Writer
	description      string
	completed, total int64
	nextReport       time.Time
	bar              *progressbar.ProgressBar // nil until the first report on a terminal
}

// NewMeter starts a task of total units. If total is 0, it is unknown and the units are bytes.
// A nil output discards the reports.
func NewMeter(output io.Writer, description string, total int64) *Meter {
	return &Meter{output: cmp.Or(output, io.Discard), description: description, total: total, nextReport: time.Now().Add(initialDelay)}
}

// MeasureInput returns the size of input if it is a regular file, and otherwise 0.
func MeasureInput(input io.Reader) int64 {
	if file, isFile := input.(*os.File); isFile {
		if info, err := file.Stat(); err == nil && info.Mode().IsRegular() {
			return info.Size()
		}
	}
	return 0
}

// SetCompleted records the number of completed units.
func (m *Meter) SetCompleted(completed int64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.completed = completed
	now := time.Now()
	if now.Before(m.nextReport) {
		return
	}
	m.nextReport = now.Add(lineInterval)
	switch file, isFile := m.output.(*os.File); {
	case isFile && term.IsTerminal(int(file.Fd())):
		m.nextReport = now.Add(redrawInterval)
		m.drawBar()
	case m.total > 0:
		fmt.Fprintf(m.output, "%s: %d%%\n", m.description, 100*completed/m.total)
	default:
		fmt.Fprintf(m.output, "%s: %.1f MB\n", m.description, float64(completed)/1e6)
	}
}

func (m *Meter) drawBar() {
	if m.bar == nil {
		const unknownTotal = -1
		m.bar = progressbar.NewOptions64(cmp.Or(m.total, unknownTotal),
			progressbar.OptionSetWriter(m.output), progressbar.OptionSetDescription(m.description),
			progressbar.OptionShowBytes(m.total == 0), progressbar.OptionSetPredictTime(false),
			progressbar.OptionSetSpinnerChangeInterval(0), progressbar.OptionClearOnFinish())
	}
	_ = m.bar.Set64(m.completed) // a failure to draw must not stop the work
}

// Write counts the bytes of data as completed, for use with io.TeeReader and io.MultiWriter.
func (m *Meter) Write(data []byte) (int, error) {
	m.SetCompleted(m.completed + int64(len(data)))
	return len(data), nil
}

// Close erases the bar and ends the reports.
func (m *Meter) Close() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.output = io.Discard
	if m.bar != nil {
		_ = m.bar.Finish()
	}
}
