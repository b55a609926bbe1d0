package progress

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestLinesAreDelayedAndSpaced(t *testing.T) {
	for total, expected := range map[int64]string{10e6: "copying: 20%\ncopying: 70%\n", 0: "copying: 2.0 MB\ncopying: 7.0 MB\n"} {
		synctest.Test(t, func(t *testing.T) {
			var output strings.Builder
			meter := NewMeter(&output, "copying", total)
			for range 10 {
				_, _ = meter.Write(make([]byte, 1e6))
				time.Sleep(time.Second)
			}
			if meter.Close(); output.String() != expected {
				t.Errorf("output is %q, expected %q", &output, expected)
			}
		})
	}
}
