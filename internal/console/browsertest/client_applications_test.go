package browsertest

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/api/apitest"
)

// applicationState has the Outcome of the latest send, which is "saved" or a delivery, and the Bodies of the stored messages.
type applicationState struct {
	Outcome string
	Bodies  []string
}

// application calls a method of testdata/application.js, or its equivalent in Go, and returns the state.
type application func(method, argument string) applicationState

// The store of an application fails failureCount times.
var applicationStarters = map[string]func(t *testing.T, url, token string, failureCount int) application{
	"Go": startGoApplication, "Node.js": startNodeApplication, "Chromium": startBrowserApplication,
}

func startBrowserApplication(t *testing.T, url, token string, failureCount int) application {
	source, err := os.ReadFile("testdata/application.js")
	apitest.RequireNoError(t, err)
	page := startBrowser(t, url+"/healthz") // a page without the console's content security policy
	page.evaluateExpression(`Promise.all([import("/console/client/index.js"), import(URL.createObjectURL(new Blob([%q], { type: "text/javascript" })))])
		.then(([client, { startApplication }]) => startApplication(client, %q, %q, %d)).then((started) => (window.application = started))`, source, url, token, failureCount)
	page.waitForExpression("window.application")
	return func(method, argument string) (state applicationState) {
		encoded := page.evaluateExpression(`application.%s(%q); JSON.stringify(application.getState())`, method, argument)
		apitest.RequireNoError(t, json.Unmarshal([]byte(encoded.(string)), &state))
		return state
	}
}

func startNodeApplication(t *testing.T, url, token string, failureCount int) application {
	if _, err := exec.LookPath("node"); err != nil {
		t.Skip("this test needs Node.js, and node is not on PATH")
	}
	directory := t.TempDir()
	apitest.RequireNoError(t, errors.Join(os.CopyFS(directory, os.DirFS("testdata")), os.CopyFS(filepath.Join(directory, "client"), os.DirFS("../assets/client")),
		os.WriteFile(filepath.Join(directory, "package.json"), []byte(`{"type":"module"}`), 0o644)))
	process := exec.CommandContext(t.Context(), "node", filepath.Join(directory, "node_main.js"), url, token, fmt.Sprint(failureCount))
	process.Stderr = os.Stderr
	input, inputError := process.StdinPipe()
	output, outputError := process.StdoutPipe()
	apitest.RequireNoError(t, errors.Join(inputError, outputError, process.Start()))
	t.Cleanup(func() { _ = process.Wait() })
	states := json.NewDecoder(output)
	return func(method, argument string) (state applicationState) {
		apitest.RequireNoError(t, json.NewEncoder(input).Encode([]string{method, argument}))
		apitest.RequireNoError(t, states.Decode(&state))
		return state
	}
}

type goApplication struct {
	mutex      sync.Mutex
	account    *client.Account
	state      applicationState
	expireSend context.CancelFunc
}

func startGoApplication(t *testing.T, url, token string, failureCount int) application {
	relay, err := client.New(url, client.Options{})
	apitest.RequireNoError(t, err)
	a := &goApplication{account: relay.Account("alice", token)}
	go a.followEvents(t.Context(), a.account, failureCount)
	return func(method, argument string) applicationState {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		switch method {
		case "startSend":
			ctx, cancel := context.WithCancel(t.Context())
			a.state.Outcome, a.expireSend = "", cancel
			go a.sendMessage(ctx, a.account, client.Message{To: "bob", Body: argument})
		case "expireSend":
			a.expireSend()
		}
		return applicationState{a.state.Outcome, slices.Clone(a.state.Bodies)}
	}
}

func followMove(ctx context.Context, account *client.Account, cause error) *client.Account {
	if moved, err := account.FollowMove(ctx, cause); cause != nil && err == nil {
		return moved
	}
	time.Sleep(100 * time.Millisecond)
	return account
}

func (a *goApplication) followEvents(ctx context.Context, account *client.Account, remainingFailureCount int) {
	for cursor := ""; ctx.Err() == nil; {
		follower := account.Follow(client.FollowOptions{Accounts: []client.AccountCursor{{Account: "alice", Cursor: cursor}}})
		event, err := follower.Next(ctx)
		for ; err == nil; event, err = follower.Next(ctx) {
			if event.Type == client.EventMessage {
				if remainingFailureCount--; remainingFailureCount >= 0 {
					break
				}
				a.mutex.Lock()
				a.state.Bodies = append(a.state.Bodies, event.Body)
				a.mutex.Unlock()
			}
			cursor = event.Cursor
			follower.Acknowledge(event)
		}
		_ = follower.Close()
		account = followMove(ctx, account, err)
	}
}

func (a *goApplication) sendMessage(ctx context.Context, account *client.Account, message client.Message) {
	outcome := "saved"
	_, err := account.Send(ctx, message)
	if failure, isFailure := errors.AsType[*client.SendError](err); isFailure {
		if refusal, isRefusal := errors.AsType[*client.Error](err); isRefusal && len(refusal.MovedToURLs) > 0 && ctx.Err() == nil {
			message.IdempotencyKey = failure.IdempotencyKey
			a.sendMessage(ctx, followMove(ctx, account, err), message)
			return
		}
		outcome = string(failure.Delivery)
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.account, a.state.Outcome = account, outcome
}
