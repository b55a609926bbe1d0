package api

import (
	"context"
	"log"
	"log/slog"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

// serverLog receives the lines of net/http. Anyone who can connect can cause most of them, so they are counted, and
// logged at the debug level. Only the relay's own faults are errors, and at most one a minute.
type serverLog struct {
	logger          *slog.Logger
	faultLimiter    rate.Sometimes
	connectionCount atomic.Uint64 // of the lines about a client's connection
}

func newServerLog(logger *slog.Logger) *serverLog {
	return &serverLog{logger: logger, faultLimiter: rate.Sometimes{Interval: time.Minute}}
}

// newErrorLog returns the value for http.Server.ErrorLog.
func (l *serverLog) newErrorLog() *log.Logger { return log.New(l, "", 0) }

func (l *serverLog) Write(line []byte) (int, error) {
	text, level := strings.TrimSpace(string(line)), slog.LevelDebug
	// A line can quote a client's input, so only its start is reliable.
	switch _, detail, _ := strings.Cut(text, ": "); {
	case strings.HasPrefix(detail, "panic serving"), strings.HasPrefix(detail, "Accept error"):
		l.faultLimiter.Do(func() { level = slog.LevelError })
	default:
		l.connectionCount.Add(1)
	}
	l.logger.Log(context.Background(), level, text)
	return len(line), nil
}
