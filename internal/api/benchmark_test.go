package api_test

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/api"
	"mosaiccommons.example/hypermesh/internal/api/apitest"
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/message"
)

// serverVariable makes the test binary serve a nullBackend, so that its CPU time is measured apart.
const serverVariable = "HYPERMESH_TEST_API_SERVER"

var benchmarkBody = strings.Repeat("twenty bytes of text", 20)

func TestMain(m *testing.M) {
	if os.Getenv(serverVariable) == "" {
		os.Exit(m.Run())
	}
	listener, err := net.FileListener(os.NewFile(3, "listener"))
	if err == nil {
		service := &nullService{notify: func() {}, now: time.Now().Truncate(time.Microsecond), body: []byte(benchmarkBody)}
		err = api.Serve(context.Background(), listener, api.Config{Backend: &nullBackend{service: service}})
	}
	panic(err)
}

type nullBackend struct {
	api.Backend
	mutex   sync.Mutex
	service message.Service
}

func (b *nullBackend) ShardCount() int        { return 1 }
func (b *nullBackend) GetShard(int) api.Shard { return b }
func (b *nullBackend) FindShard(string) int   { return 0 }

func (b *nullBackend) GetPlacementVersion() uint64 { return 0 }

func (b *nullBackend) Query(work func(message.Service)) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	work(b.service)
}

func (b *nullBackend) Do(work func(clock.Instant, message.Service)) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	work(1, b.service)
}

// nullService stores nothing. Each submission yields a sent, a message and a delivered event.
type nullService struct {
	message.Service
	notify      func()
	now         time.Time
	body        []byte
	unreadCount int
}

func (*nullService) Authenticate(string, message.TokenHash) (message.Session, error) {
	return message.Session{}, nil
}

func (s *nullService) Watch(_ message.Session, notify func()) (func(), error) {
	s.notify = notify
	return func() {}, nil
}

func (s *nullService) Submit(_ clock.Instant, _ message.Session, _ *message.Submission, done func(message.Saved, error)) {
	done(message.Saved{Epoch: 1, Deadline: s.now}, nil)
	s.unreadCount += 3
	s.notify()
}

func (s *nullService) ReadEvents(_ message.Session, _ message.Cursor, limit int, page *message.Page) (message.Cursor, error) {
	const cursor = "0123456789abcdefghij"
	for range min(limit, s.unreadCount) {
		s.unreadCount--
		eventType := [...]message.EventType{message.EventDelivered, message.EventMessage, message.EventSent}[s.unreadCount%3]
		page.Events = append(page.Events, message.Event{Type: eventType, Cursor: cursor, Peer: "account123", SentAt: s.now, Epoch: 1, Content: message.Content{Body: s.body}})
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
func measureCPUPerMessage(b *testing.B, sendMessages func(*client.Account) (messageCount int)) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	apitest.RequireNoError(b, err)
	defer listener.Close()
	file, err := listener.File()
	apitest.RequireNoError(b, err)
	defer file.Close()
	server := exec.CommandContext(b.Context(), os.Args[0])
	server.Env, server.ExtraFiles = append(os.Environ(), serverVariable+"=1"), []*os.File{file}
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
	request := client.SendRequest{From: "account456", Token: strings.Repeat("t", 29), Message: client.Message{To: "account123", Body: benchmarkBody, IdempotencyKey: "key-12345678"}}
	for _, batchSize := range []int{1, 16, 256} {
		b.Run(fmt.Sprint("batch=", batchSize), func(b *testing.B) {
			measureCPUPerMessage(b, func(account *client.Account) int {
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
	measureCPUPerMessage(b, func(account *client.Account) int {
		for b.Loop() {
			_, err := account.SendOnce(b.Context(), client.Message{To: "account123", Body: benchmarkBody})
			apitest.RequireNoError(b, err)
		}
		return b.N
	})
}
