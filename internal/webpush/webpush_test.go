package webpush

import (
	"context"
	"crypto/ecdh"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"io"
	"log/slog"
	"maps"
	"math/big"
	"net/http"
	"net/netip"
	"net/url"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
)

// The example of RFC 8291, appendix A.
const (
	examplePlaintext   = "When I grow up, I want to be a watermelon"
	exampleSenderKey   = "yfWPiYE-n46HLnH0KqZOF1fJJU3MYrct3AELtAQ-oRw"
	exampleReceiverKey = "BCVxsr7N_eNgVRqvHtD0zTZsEc6-VV-JvLexhqUzORcxaOzi6-AYWXvTBHm4bjyPjs7Vd8pZGH6SRpkNtoIAiw4"
	exampleAuthSecret  = "BTBZMqHH6r4Tts7J_aSIgg"
	exampleSalt        = "DGv6ra1nlYgDCS1FRnbzlw"
	exampleBody        = "DGv6ra1nlYgDCS1FRnbzlwAAEABBBP4z9KsN6nGRTbVYI_c7VJSPQTBtkgcy27mlmlMoZIIgDll6e3vCYLocInmYWAmS6TlzAC8wEqKK6PBru3jl7A" +
		"_yl95bQpu6cVPTpK4Mqgkf1CXztLVBSt2Ks3oZwbuwXPXLWyouBWLVWGNWQexSgSxsj_Qulcy4a-fN"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func decodeBase64(text string) []byte { return must(base64.RawURLEncoding.DecodeString(text)) }

func newSubscription(path string) message.PushSubscription {
	return must(Settings{}.ParseSubscription("https://push.example"+path, exampleReceiverKey, exampleAuthSecret))
}

func TestEncryptionMatchesTheExampleOfRFC8291(t *testing.T) {
	ephemeral := must(ecdh.P256().NewPrivateKey(decodeBase64(exampleSenderKey)))
	body := must(encryptPayload([]byte(examplePlaintext), new(newSubscription("/")), ephemeral, [saltSize]byte(decodeBase64(exampleSalt))))
	if actual := encodeBase64(body); actual != exampleBody {
		t.Errorf("body is %s, expected %s", actual, exampleBody)
	}
}

func TestAuthorizationVerifiesWithTheStableKey(t *testing.T) {
	now := time.Unix(1_800_000_000, 0)
	header := must(must(deriveServerKey([]byte("secret"))).signAuthorization("https://push.example", "mailto:operator@relay.example", now))
	token, public, _ := strings.Cut(strings.TrimPrefix(header, "vapid t="), ", k=")
	parts := strings.Split(token, ".")
	digest, signature := sha256.Sum256([]byte(parts[0]+"."+parts[1])), decodeBase64(parts[2])
	key := must(ecdsa.ParseUncompressedPublicKey(elliptic.P256(), decodeBase64(public)))
	if !ecdsa.Verify(key, digest[:], new(big.Int).SetBytes(signature[:32]), new(big.Int).SetBytes(signature[32:])) || public != must(deriveServerKey([]byte("secret"))).public {
		t.Errorf("%s does not verify with the key of the same secret", header)
	}
	var claims map[string]any
	expected := map[string]any{"aud": "https://push.example", "sub": "mailto:operator@relay.example", "exp": float64(now.Unix() + 12*3600)}
	if json.Unmarshal(decodeBase64(parts[1]), &claims) != nil || !maps.Equal(claims, expected) {
		t.Errorf("claims are %v, expected %v", claims, expected)
	}
}

func TestAudienceIsTheEndpointsOrigin(t *testing.T) {
	for endpoint, expected := range map[string]string{
		"HTTPS://Push.Example:443/a": "https://push.example", "https://push.example:8443/a": "https://push.example:8443", "http://push.example:443": "http://push.example:443",
	} {
		if actual := formatOrigin(must(url.Parse(endpoint))); actual != expected {
			t.Errorf("the origin of %s is %s, expected %s", endpoint, actual, expected)
		}
	}
}

// This test parses addresses and dials none.
func TestOnlyPublicAddressesAreAllowedByDefault(t *testing.T) {
	for addresses, expected := range map[string][2]bool{ // by default; with AllowPrivateAddresses
		"203.0.113.1 2001:db8::1 64:ff9b::cb00:7101":                                                       {true, true},
		"127.0.0.1 ::1 10.0.0.1 ::ffff:192.168.0.1 100.64.0.1 fd00::1 64:ff9b::a00:1 2002:a00:1:: 0.1.2.3": {false, true},
		"0.0.0.0 :: 169.254.1.1 fe80::1%eth0 224.0.0.1 255.255.255.255":                                    {false, false},
	} {
		for text := range strings.FieldsSeq(addresses) {
			address := netip.MustParseAddr(text)
			if actual := [2]bool{Settings{}.checkAddress(address) == nil, Settings{AllowPrivateAddresses: true}.checkAddress(address) == nil}; actual != expected {
				t.Errorf("%s is allowed: %v, expected %v", address, actual, expected)
			}
		}
	}
}

func TestMalformedSubscriptionsAreRefused(t *testing.T) {
	for _, fields := range [][3]string{
		{"http://push.example/", exampleReceiverKey, exampleAuthSecret}, {"https://user@push.example/", exampleReceiverKey, exampleAuthSecret},
		{"https://[::1]/", exampleReceiverKey, exampleAuthSecret}, {"https:///", exampleReceiverKey, exampleAuthSecret},
		{"https://push.example/", strings.Replace(exampleReceiverKey, "V", "W", 1), exampleAuthSecret}, {"https://push.example/", exampleReceiverKey, "AAAA"},
	} {
		if _, err := (Settings{}).ParseSubscription(fields[0], fields[1], fields[2]); err == nil {
			t.Errorf("%q was accepted", fields)
		}
	}
}

// fakeService replaces the network. Its answer depends on the path.
type fakeService struct {
	mutex         sync.Mutex
	requestCounts map[string]int
}

func (s *fakeService) RoundTrip(request *http.Request) (*http.Response, error) {
	s.mutex.Lock()
	s.requestCounts[request.URL.Path]++
	s.mutex.Unlock()
	status := map[string]int{"/ok": 201, "/gone": 410, "/busy": 503, "/redirect": 307}[request.URL.Path]
	if status == 0 {
		<-request.Context().Done()
		return nil, request.Context().Err()
	}
	return &http.Response{StatusCode: status, Header: http.Header{"Location": {"/ok"}}, Body: io.NopCloser(strings.NewReader(""))}, nil
}

func (s *fakeService) expectCounts(t *testing.T, expected map[string]int) {
	t.Helper()
	synctest.Wait()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !maps.Equal(s.requestCounts, expected) {
		t.Errorf("the requests are %v, expected %v", s.requestCounts, expected)
	}
}

func TestPusherRetriesDropsAndIsolatesSlowEndpoints(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		service, gone := &fakeService{requestCounts: map[string]int{}}, make(chan string, 1)
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		pusher := must(New(ctx, Settings{}, []byte("secret"), slog.New(slog.DiscardHandler), func(message.WakeUp) bool { return true }, func(ended message.WakeUp) { gone <- ended.Push.Endpoint }))
		pusher.client.Transport = service
		wake := func(account, device int, path string) {
			pusher.Wake(message.WakeUp{Session: message.Session{Account: identity.AccountID{byte(account)}, Token: message.TokenHash{byte(device)}}, Push: newSubscription(path)})
		}
		for device := range 2 * maxWorkers {
			wake(0, device, "/silent")
		}
		for index, path := range []string{"/ok", "/gone", "/busy", "/redirect"} {
			wake(index+1, 0, path)
		}
		service.expectCounts(t, map[string]int{"/silent": 1, "/ok": 1, "/gone": 1, "/busy": 1, "/redirect": 1})
		time.Sleep(24 * time.Hour)
		service.expectCounts(t, map[string]int{"/silent": 2 * maxWorkers * 4, "/ok": 1, "/gone": 1, "/busy": 4, "/redirect": 1})
		if endpoint := <-gone; endpoint != "https://push.example/gone" || len(pusher.jobs)+len(pusher.retries) > 0 {
			t.Errorf("%s is gone, and %d jobs and %d timers remain", endpoint, len(pusher.jobs), len(pusher.retries))
		}
	})
}

func TestSilentHostsDoNotDelayAnotherHost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		service := &fakeService{requestCounts: map[string]int{}}
		pusher := must(New(t.Context(), Settings{}, []byte("secret"), slog.New(slog.DiscardHandler), func(message.WakeUp) bool { return true }, nil))
		pusher.client.Transport = service
		wakeDevice := func(account, device int, endpoint string) {
			wakeUp := message.WakeUp{Session: message.Session{Account: identity.AccountID{byte(account)}, Token: message.TokenHash{byte(device)}}, Push: newSubscription("/")}
			wakeUp.Push.Endpoint = endpoint
			pusher.Wake(wakeUp)
		}
		for account := range 250 {
			wakeDevice(account, 0, "https://"+[]string{"a", "b", "c"}[account%3]+".example/silent")
		}
		wakeDevice(250, 0, "https://push.example/ok")
		wakeDevice(249, 1, "https://push.example/ok") // its account's other device is queued at a silent host
		wakeDevice(248, 0, "https://push.example/ok") // replaces a job that is queued at a silent host
		service.expectCounts(t, map[string]int{"/silent": maxWorkers * 3 / 4, "/ok": 3})
		time.Sleep(24 * time.Hour)
		service.expectCounts(t, map[string]int{"/silent": 249 * 4, "/ok": 3})
		if count := len(pusher.jobs) + len(pusher.hostJobs) + len(pusher.requestCounts) + len(pusher.deferredJobs); count > 0 {
			t.Errorf("the queue has %d entries, expected 0", count)
		}
	})
}
