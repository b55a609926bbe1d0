package bench

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"runtime/pprof"
	"slices"
	"sync"
	"time"

	"mosaiccommons.example/hypermesh/internal/atomicfile"
	"mosaiccommons.example/hypermesh/internal/cluster"
)

// maxProfileSeconds bounds a CPU profile, which covers the end of the trace.
const maxProfileSeconds = 30

// startProfilers profiles the bench and the chosen relays. A failure does not fail the run: the
// schedule may kill a relay while it is being profiled.
func (r *run) startProfilers(ctx context.Context, profilers *sync.WaitGroup) {
	if r.options.ProfileDirectory == "" {
		return
	}
	processes := r.selectProcesses(r.options.ProfileRelays)
	if len(r.options.ProfileRelays) == 0 {
		processes = slices.Compact([]*cluster.Process{r.findHotRelay(), r.cluster.Processes[len(r.cluster.Processes)-1]})
	}
	seconds := min(max(int(r.load.Duration()/time.Second), 1), maxProfileSeconds)
	start := r.load.Duration() - time.Duration(seconds)*time.Second
	collect := func(offset time.Duration, name string, fill func(*os.File) error) {
		profilers.Go(func() {
			path := filepath.Join(r.options.ProfileDirectory, name+".pprof")
			if !r.sleepUntil(ctx, offset) {
				return
			}
			if err := cmp.Or(os.MkdirAll(r.options.ProfileDirectory, 0o777), atomicfile.Write(path, 0o644, fill)); err != nil {
				r.reportProgress("no profile %s: %v", path, err)
			}
		})
	}
	collect(start, "bench-cpu", func(file *os.File) error {
		defer pprof.StopCPUProfile()
		defer r.sleepUntil(ctx, r.load.Duration())
		return pprof.StartCPUProfile(file)
	})
	for _, process := range processes {
		collect(start, fmt.Sprintf("relay-%d-cpu", process.Index), func(file *os.File) error {
			return downloadProfile(ctx, process, fmt.Sprintf("profile?seconds=%d", seconds), file)
		})
		collect(r.load.Duration(), fmt.Sprintf("relay-%d-heap", process.Index), func(file *os.File) error {
			return downloadProfile(ctx, process, "heap", file)
		})
	}
}

func downloadProfile(ctx context.Context, relay *cluster.Process, name string, output io.Writer) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, relay.APIURL+"/debug/pprof/"+name, nil)
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", "Bearer "+relay.AdminToken)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("GET %s returned %s", request.URL, response.Status)
	}
	_, err = io.Copy(output, response.Body)
	return err
}
