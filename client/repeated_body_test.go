package client

import (
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
)

// bodyReadingGroup reads each body before it dials. net/http does so if it finds an idle connection closed, and then repeats the
// request from a copy.
type bodyReadingGroup struct {
	*fakeGroup
	bodies map[string]string // the latest, by "HOST PATH"; the mutex guards it
}

func (g bodyReadingGroup) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.Body != nil {
		body, err := io.ReadAll(request.Body)
		if err != nil {
			return nil, err
		}
		g.mutex.Lock()
		g.bodies[request.URL.Host+" "+request.URL.Path] = string(body)
		g.mutex.Unlock()
	}
	return g.fakeGroup.RoundTrip(request)
}

func TestRequestKeepsItsBodyAtTheNextMachine(t *testing.T) {
	for path, makeRequest := range map[string]func(*testing.T, *Account){
		"/v1/accounts/alice/messages": func(t *testing.T, account *Account) {
			if _, err := account.SendOnce(t.Context(), Message{To: "bob", Body: "from alice"}); err != nil {
				t.Error(err)
			}
		},
		"/v1/streams/events": func(t *testing.T, account *Account) {
			follower := account.Follow(FollowOptions{})
			t.Cleanup(func() { follower.Close() })
		},
	} {
		t.Run(path, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				group, account := connectToGroup(t, "http://a", "http://a", "http://b")
				reading := bodyReadingGroup{group, map[string]string{}}
				account.client.http.Transport = reading
				group.setState("a", stateKilled)
				makeRequest(t, account)
				synctest.Wait()
				if body := reading.bodies["b "+path]; !strings.Contains(body, "alice") {
					t.Errorf("the second machine has got the body %q for %s, expected the whole one", body, path)
				}
			})
		})
	}
}
