package api_test

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/api"
	"mosaiccommons.example/hypermesh/internal/api/apitest"
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
)

// serverVariable makes the test binary serve a nullBackend with that many shards, so that its CPU time is measured apart.
const serverVariable = "HYPERMESH_TEST_API_SERVER"

var benchmarkBody = strings.Repeat("twenty bytes of text", 20)

func TestMain(m *testing.M) {
	if os.Getenv(serverVariable) == "" {
		os.Exit(m.Run())
	}
	listener, err := net.FileListener(os.NewFile(3, "listener"))
	if err == nil {
		backend := &nullBackend{}
		shardCount, _ := strconv.Atoi(os.Getenv(serverVariable))
		for range shardCount {
			backend.shards = append(backend.shards, &nullShard{accounts: map[identity.AccountID]*nullAccount{}, now: time.Now().Truncate(time.Microsecond), body: []byte(benchmarkBody)})
		}
		err = api.Serve(context.Background(), listener, api.Config{Backend: backend})
	}
	panic(err)
}

type nullBackend struct {
	api.Backend
	shards []*nullShard
}

func (b *nullBackend) ShardCount() int              { return len(b.shards) }
func (b *nullBackend) GetShard(index int) api.Shard { return b.shards[index] }
func (b *nullBackend) GetPlacementVersion() uint64  { return 0 }

func (b *nullBackend) FindShards(handles []string, shardIndexes []int) {
	for index, handle := range handles {
		shardIndexes[index] = int(handle[len(handle)-1]) % len(b.shards)
	}
}

// nullShard stores nothing. Each submission gives its sender a sent, a message and a delivered event.
type nullShard struct {
	message.Service
	mutex    sync.Mutex
	accounts map[identity.AccountID]*nullAccount
	now      time.Time
	body     []byte
	logEnd   uint64
}

type nullAccount struct {
	watchers    []message.Watcher
	unreadCount int
}

func (s *nullShard) Query(work func(message.Service)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	work(s)
}

func (s *nullShard) Do(work func(clock.Instant, message.Service)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	work(1, s)
}

func (s *nullShard) DoInBatch(work func(clock.Instant, message.Service)) { s.Do(work) }

func (s *nullShard) DefersInput() bool { return false }

func (s *nullShard) Authenticate(handle string, _ message.TokenHash) (session message.Session, _ error) {
	copy(session.Account[:], handle)
	if s.accounts[session.Account] == nil {
		s.accounts[session.Account] = &nullAccount{}
	}
	return session, nil
}

func (s *nullShard) Watch(session message.Session, watcher message.Watcher) error {
	if owner := s.accounts[session.Account]; !slices.Contains(owner.watchers, watcher) {
		owner.watchers = append(owner.watchers, watcher)
	}
	return nil
}

func (s *nullShard) GetLogEnds() (end, urgentEnd uint64) { return s.logEnd, s.logEnd }

func (*nullShard) Unwatch(message.Session, message.Watcher) {}

func (s *nullShard) Submit(_ clock.Instant, session message.Session, _ *message.Submission, done func(message.Saved, error)) {
	s.logEnd++
	done(message.Saved{Epoch: 1, Deadline: s.now}, nil)
	sender := s.accounts[session.Account]
	sender.unreadCount += 3
	for _, watcher := range sender.watchers {
		watcher.NotifyOfEvents()
	}
}

func (*nullShard) AcknowledgeLazily(clock.Instant, message.Session, message.Cursor) error { return nil }

func (s *nullShard) ReadEvents(session message.Session, _ message.Cursor, limit int, page *message.Page) (message.Cursor, error) {
	const cursor = "0123456789abcdefghij"
	owner := s.accounts[session.Account]
	for range min(limit, owner.unreadCount) {
		owner.unreadCount--
		eventType := [...]message.EventType{message.EventDelivered, message.EventMessage, message.EventSent}[owner.unreadCount%3]
		page.Events = append(page.Events, message.Event{Type: eventType, Cursor: cursor, Peer: "account123", SentAt: s.now, Epoch: 1, Content: message.Content{Body: s.body}})
		page.Buffer = append(page.Buffer, s.body...)
	}
	return cursor, nil
}

func measureOwnCPU(b *testing.B) time.Duration {
	var usage syscall.Rusage
	apitest.RequireNoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// measureCPUPerMessage runs sendMessages against a server process, and reports the user and system
// time of each side.
func measureCPUPerMessage(b *testing.B, shardCount int, sendMessages func(*client.Account) (messageCount int)) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	apitest.RequireNoError(b, err)
	defer listener.Close()
	file, err := listener.File()
	apitest.RequireNoError(b, err)
	defer file.Close()
	server := exec.CommandContext(b.Context(), os.Args[0])
	server.Env, server.ExtraFiles = append(os.Environ(), serverVariable+"="+strconv.Itoa(shardCount)), []*os.File{file}
	server.Stderr = os.Stderr
	apitest.RequireNoError(b, server.Start())
	relay, err := client.New("http://"+listener.Addr().String(), client.Options{})
	apitest.RequireNoError(b, err)
	initialCPU := measureOwnCPU(b)
	messageCount := float64(sendMessages(relay.Account("alice", "token")))
	b.ReportMetric(float64(measureOwnCPU(b)-initialCPU)/messageCount, "client-ns/message")
	_, _ = server.Process.Kill(), server.Wait()
	b.ReportMetric(float64(server.ProcessState.UserTime()+server.ProcessState.SystemTime())/messageCount, "server-ns/message")
}

// BenchmarkStreams measures one send line, its result and three events, with a 400-byte body.
func BenchmarkStreams(b *testing.B) {
	request := client.SendRequest{From: "alice", Token: strings.Repeat("t", 29), Message: client.Message{To: "account123", Body: benchmarkBody, IdempotencyKey: "key-12345678"}}
	for _, batchSize := range []int{1, 16, 256} {
		b.Run(fmt.Sprint("batch=", batchSize), func(b *testing.B) {
			measureCPUPerMessage(b, 1, func(account *client.Account) int {
				exchangeBatches(b, account, slices.Repeat([]client.SendRequest{request}, batchSize))
				return b.N * batchSize
			})
		})
	}
}

func exchangeBatches(b *testing.B, account *client.Account, batch []client.SendRequest) {
	sends, err := account.OpenSendStream(b.Context())
	apitest.RequireNoError(b, err)
	events, err := account.OpenEventStream(b.Context())
	apitest.RequireNoError(b, err)
	apitest.RequireNoError(b, events.Subscribe(client.AccountCursor{Account: "alice"}))
	var result client.SendResult
	var event client.Event
	for b.Loop() {
		err := sends.Send(batch...)
		for range batch {
			err = cmp.Or(err, sends.Receive(&result), events.Receive(&event), events.Receive(&event), events.Receive(&event))
		}
		if err != nil {
			b.Fatal(err)
		}
	}
}

// BenchmarkSingleRequests measures one send and its result, without events.
func BenchmarkSingleRequests(b *testing.B) {
	measureCPUPerMessage(b, 1, func(account *client.Account) int {
		for b.Loop() {
			_, err := account.SendOnce(b.Context(), client.Message{To: "account123", Body: benchmarkBody})
			apitest.RequireNoError(b, err)
		}
		return b.N
	})
}

// BenchmarkLargeRelay measures the most that one send stream and one event stream carry for 600,000
// accounts on 8 shards. A message is a send line, its result, two events and an acknowledgement.
// Run it with -benchtime 3000000x, so that the subscriptions are a small part of the CPU time.
func BenchmarkLargeRelay(b *testing.B) {
	cursors := make([]client.AccountCursor, 600000)
	for index := range cursors {
		cursors[index].Account = strconv.Itoa(index)
	}
	measureCPUPerMessage(b, 8, func(account *client.Account) int {
		sends, err := account.OpenSendStream(b.Context())
		apitest.RequireNoError(b, err)
		events, err := account.OpenEventStream(b.Context(), client.EventMessage, client.EventDelivered)
		apitest.RequireNoError(b, err)
		apitest.RequireNoError(b, events.Subscribe(cursors...))
		b.ResetTimer()
		window := make(chan struct{}, 8192) // of unanswered lines
		go func() {
			request := client.SendRequest{Token: strings.Repeat("t", 29), Message: client.Message{To: "account123", Body: benchmarkBody, IdempotencyKey: "key-12345678"}}
			for range b.N {
				window <- struct{}{}
				request.From = cursors[rand.IntN(len(cursors))].Account
				_ = sends.Send(request) // Receive reports a failure
			}
		}()
		go func() {
			for result := (client.SendResult{}); sends.Receive(&result) == nil; <-window {
				if result.Error != nil {
					events.Close()
				}
			}
		}()
		var event client.Event
		for range b.N {
			apitest.RequireNoError(b, cmp.Or(events.Receive(&event), events.Receive(&event), events.Acknowledge(client.AccountCursor{Account: event.Account, Cursor: event.Cursor})))
		}
		b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "messages/s")
		return b.N
	})
}

func (*nullShard) PrefetchSubmissions([]message.SubmissionFrom) {}
func (*nullShard) PrefetchSessions([]*message.Session)          {}

func (*nullShard) IsTokenDormant(message.Session) bool { return false }
