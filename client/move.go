package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/url"
	"strings"
)

// The limits of Move.URLs.
const (
	MaxMoveURLs    = 8
	MaxMoveURLSize = 200
)

// maxFollowedMoves ends a chain of former homes that each name the next.
const maxFollowedMoves = 8

// CheckMoveURL returns why text cannot be in Move.URLs, or nil.
func CheckMoveURL(text string) error {
	parsed, err := url.Parse(text)
	if _, formError := normalizeURL(text); err != nil || formError != nil || len(text) > MaxMoveURLSize || parsed.User != nil ||
		strings.ContainsFunc(text, func(character rune) bool {
			return character <= ' ' || character > '~' || character == '?' || character == '#'
		}) {
		return fmt.Errorf("URL is %.80q, expected http(s)://HOST[:PORT][/PATH] in at most %d ASCII characters", text, MaxMoveURLSize)
	}
	return nil
}

// GetURL returns the URL that the client was created with.
func (c *Client) GetURL() string { return c.baseURL }

// GetClient returns the client through which the account makes its requests.
func (a *Account) GetClient() *Client { return a.client }

// DescribeMove returns the Move to the client's relay, with the URLs at which the account's devices will find it.
func (c *Client) DescribeMove(ctx context.Context) (Move, error) {
	home, err := c.GetHome(ctx)
	move := Move{To: home.RelayID, URLs: []string{c.baseURL}}
	for _, listed := range home.URLs {
		if listed != c.baseURL && len(move.URLs) < MaxMoveURLs {
			move.URLs = append(move.URLs, listed)
		}
	}
	return move, err
}

// DescribeAdoption returns the Move with which the group adopts an account of its operator's other relay.
func (a *Admin) DescribeAdoption(ctx context.Context) (Move, error) {
	home, err := a.client.GetHome(ctx)
	if len(home.URLs) == 0 {
		home.URLs = []string{a.client.baseURL}
	}
	return Move{To: home.RelayID, URLs: home.URLs[:min(len(home.URLs), MaxMoveURLs)], Adoption: true}, err
}

// ConnectHome returns a client of the relay whose ID starts with relayID, at the first of urls to answer as that relay.
// It sends no token. The client has the options and the pinned recipients of c, and if c uses https, so does it.
func (c *Client) ConnectHome(ctx context.Context, relayID string, urls []string) (*Client, error) {
	type answer struct {
		url string
		err error
	}
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	options := c.options
	options.OtherURLs, options.TLS = nil, cmp.Or(options.NewHomeTLS, options.TLS)
	prober, err := New(c.baseURL, options)
	if err != nil {
		return nil, err
	}
	if options.Transport == nil {
		defer prober.Close()
	}
	urls = urls[:min(len(urls), MaxMoveURLs)]
	answers, failures := make(chan answer, len(urls)), []error{fmt.Errorf("relay %s does not answer at the URLs %q", relayID, urls)}
	for _, candidate := range urls {
		go func() { answers <- answer{candidate, prober.checkHome(ctx, relayID, candidate)} }()
	}
	for range urls {
		next := <-answers
		if next.err == nil {
			home, err := New(next.url, options)
			if err == nil {
				home.pins, home.untracked = c.pins, c.untracked
			}
			return home, err
		}
		failures = append(failures, errors.New(next.err.Error())) // not wrapped: a refusal there says nothing about the account
	}
	return nil, errors.Join(failures...)
}

func (c *Client) checkHome(ctx context.Context, relayID, candidate string) error {
	if err := CheckMoveURL(candidate); err != nil {
		return err
	}
	candidate, _ = normalizeURL(candidate)
	if c.machines.requiresTLS && !strings.HasPrefix(candidate, "https:") {
		return fmt.Errorf("%s is not encrypted, unlike %s", candidate, c.baseURL)
	}
	home, err := c.fetchHome(ctx, candidate)
	if err == nil && (relayID == "" || !strings.HasPrefix(home.RelayID, relayID)) {
		return fmt.Errorf("%s is relay %.16q", candidate, home.RelayID)
	}
	return err
}

// FollowMove takes an error of one of the account's requests. If that names the URLs of a new home, it returns the account
// there, once that relay accepts the token; store its client's URL. Cursors and idempotency keys stay valid, and a
// Follower there takes over the deadlines of the account's pending messages.
//
// Any other cause is returned unchanged. Any other error can pass, as before the import, so keep the old home and try again.
func (a *Account) FollowMove(ctx context.Context, cause error) (*Account, error) {
	current := a.client
	for moveCount := range maxFollowedMoves {
		refusal, isRefusal := errors.AsType[*Error](cause)
		if !isRefusal || len(refusal.MovedToURLs) == 0 {
			if moveCount == 0 {
				return nil, cause
			}
			break
		}
		next, err := current.ConnectHome(ctx, refusal.MovedTo, refusal.MovedToURLs)
		if err != nil {
			return nil, fmt.Errorf("the account has moved, but %w", err)
		}
		current = next
		moved := next.Account(a.credential.Account, a.credential.Token)
		moved.isAccepted.Store(a.isAccepted.Load()) // so that it outlives a rename too
		if identified := a.identified.Load(); identified != nil {
			moved.identified.Store(next.Account(identified.credential.Account, a.credential.Token))
		}
		if _, cause = moved.GetPreferences(ctx); cause == nil {
			for follower := range a.client.followers.Range {
				a.client.untracked.takeMessages(follower.(*Follower), func(token string) bool { return token == a.credential.Token })
			}
			return moved, nil
		}
		next.Close()
	}
	// Not wrapped, because a caller would take a 401 as final.
	return nil, fmt.Errorf("the account has moved to %s, which does not serve it, perhaps not yet: %s", current.baseURL, cause.Error())
}
