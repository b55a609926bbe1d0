package api

import (
	"context"
	"errors"
	"net/url"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/message"
)

const (
	// minProbeInterval separates the searches for another machine of an adopter.
	minProbeInterval = 250 * time.Millisecond
	// The machine in use is asked for its readiness once every readinessInterval, and must answer within readinessTimeout.
	readinessInterval, readinessTimeout = time.Second, 2 * time.Second
)

// adopterMachine has proved the adopter's ID. So no token goes to this relay's own name, or to a stranger.
type adopterMachine struct {
	baseURL  *url.URL
	client   *client.Client
	lifetime context.Context // ends, with its requests, when another machine replaces it
	end      context.CancelFunc
}

func (m *adopterMachine) isReady(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, readinessTimeout)
	defer cancel()
	return m.client.CheckReady(ctx) == nil
}

// selectMachine returns the machine in use, or searches for one if there is none, or a request to it has failed.
func (a *adopter) selectMachine() (*adopterMachine, error) {
	a.mutex.Lock()
	current := a.machine
	needsProbe := current == nil || a.isStale && time.Since(a.probedAt) >= minProbeInterval
	if needsProbe {
		a.probedAt, a.isStale = time.Now(), false
	}
	a.mutex.Unlock()
	if !needsProbe || current != nil && current.isReady(a.running) {
		return current, nil
	}
	return a.replaceMachine(current)
}

// replaceMachine keeps former, which may be nil, unless another machine is ready.
func (a *adopter) replaceMachine(former *adopterMachine) (*adopterMachine, error) {
	found, isReady, err := a.findMachine()
	a.mutex.Lock()
	defer a.mutex.Unlock()
	switch {
	case err != nil:
		a.isStale = true
		return nil, message.RefuseTemporarily(message.CodeNotReady, "this relay cannot reach the one that adopts its accounts: %v", err)
	case a.machine != former || former != nil && (!isReady || *found.baseURL == *former.baseURL):
		return a.machine, nil
	case former != nil:
		former.end()
	}
	found.lifetime, found.end = context.WithCancel(a.running)
	a.machine = found
	go a.watchMachine(found)
	return found, nil
}

// watchMachine leaves a machine that is silent or cut off from its group, which no failed request would show in time.
func (a *adopter) watchMachine(watched *adopterMachine) {
	for clock.Sleep(watched.lifetime, readinessInterval) {
		if !watched.isReady(watched.lifetime) {
			_, _ = a.replaceMachine(watched) // the next request reports an error
		}
	}
}

// findMachine returns the first machine that is ready, or else any that answers.
func (a *adopter) findMachine() (found *adopterMachine, isReady bool, err error) {
	type answer struct {
		machine *adopterMachine
		isReady bool
		err     error
	}
	ctx, cancel := context.WithCancel(a.running)
	defer cancel()
	urls := a.destination.ListURLs()
	answers := make(chan answer, len(urls))
	for _, candidate := range urls {
		go func() {
			machine, err := a.connectMachine(ctx, candidate)
			answers <- answer{machine, err == nil && machine.isReady(ctx), err}
		}()
	}
	var timeout <-chan time.Time
	for range urls {
		select {
		case next := <-answers:
			if next.isReady {
				return next.machine, true, nil
			} else if err = errors.Join(err, next.err); next.err == nil && found == nil {
				found, timeout = next.machine, time.After(readinessTimeout)
			}
		case <-timeout:
			return found, false, nil
		}
	}
	if found != nil {
		return found, false, nil
	}
	return nil, false, err
}

func (a *adopter) connectMachine(ctx context.Context, candidate string) (*adopterMachine, error) {
	home, err := client.New(a.destination.ListURLs()[0], client.Options{Transport: a.transport}) // which decides whether TLS is required
	if err == nil {
		home, err = home.ConnectHome(ctx, a.destination.Relay.String(), []string{candidate})
	}
	if err != nil {
		return nil, err
	}
	baseURL, err := url.Parse(home.GetURL())
	return &adopterMachine{baseURL: baseURL, client: home}, err
}
