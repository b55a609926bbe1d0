package client

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"

	"mosaiccommons.example/hypermesh/internal/exportframe"
)

// Admin makes requests with a relay's admin token. It is safe for concurrent use.
type Admin struct {
	client *Client
	token  string
}

// Admin returns the operator's view of the relay.
func (c *Client) Admin(token string) *Admin { return &Admin{c, token} }

func (a *Admin) newRequest(method, path string) request {
	return request{machineURL: a.client.baseURL, method: method, path: path, token: a.token, maxResponseSize: maxAdminResponseSize}
}

// GetStatus returns the relay's status and counters.
func (a *Admin) GetStatus(ctx context.Context) (RelayStatus, error) {
	return callJSON[RelayStatus](ctx, a.client, a.newRequest(http.MethodGet, "/v1/status"), nil)
}

// GetConfirmedStatus is GetStatus after the primary replica of each shard has answered, or has been silent for up to 3 s. GetStatus
// can show a replica as "caught_up" for some seconds after its failure.
func (a *Admin) GetConfirmedStatus(ctx context.Context) (RelayStatus, error) {
	r := a.newRequest(http.MethodGet, "/v1/status")
	r.query = url.Values{"confirm": {"true"}}
	return callJSON[RelayStatus](ctx, a.client, r, nil)
}

// ListPeers returns the relay's links.
func (a *Admin) ListPeers(ctx context.Context) ([]Peer, error) {
	list, err := callJSON[PeerList](ctx, a.client, a.newRequest(http.MethodGet, "/v1/peers"), nil)
	return list.Peers, err
}

// TraceRoute sends a probe to the home relay of target, and returns its path.
func (a *Admin) TraceRoute(ctx context.Context, target string) (Trace, error) {
	return callJSON[Trace](ctx, a.client, a.newRequest(http.MethodGet, "/v1/traces/"+escapeSegment(target)), nil)
}

// ConfirmFirstStart tells a relay whose keys could be an early backup that it has never been ready.
// It fails if the relay knows of an earlier commit.
func (a *Admin) ConfirmFirstStart(ctx context.Context) error {
	_, err := callWhileHealthy[struct{}](ctx, a.client, a.newRequest(http.MethodPost, "/v1/admin/confirm-first-start"), nil)
	return err
}

// ConfirmShardCount tells a relay whose search for shards is inconclusive how many it had before its restore.
func (a *Admin) ConfirmShardCount(ctx context.Context, count int) error {
	_, err := callJSON[struct{}](ctx, a.client, a.newRequest(http.MethodPost, "/v1/admin/confirm-shard-count"), ShardCount{count})
	return err
}

// AcceptDataLoss lets a relay whose restore is blocked continue without the replicas that it
// waits for. The affected accounts get an EventDataLoss. If records may be missing, their tokens become void.
func (a *Admin) AcceptDataLoss(ctx context.Context) error {
	_, err := callWhileHealthy[struct{}](ctx, a.client, a.newRequest(http.MethodPost, "/v1/admin/accept-data-loss"), nil)
	return err
}

// Rebalance makes a relay with several shards start to spread its accounts evenly over them.
func (a *Admin) Rebalance(ctx context.Context) error {
	_, err := callJSON[struct{}](ctx, a.client, a.newRequest(http.MethodPost, "/v1/admin/rebalance"), nil)
	return err
}

func (a *Admin) newAccountRequest(method, account, subpath string) request {
	return a.newRequest(method, "/v1/admin/accounts/"+escapeSegment(account)+subpath)
}

// SignEnrolment returns a new enrolment record for an account's latest key.
func (a *Admin) SignEnrolment(ctx context.Context, account string) (Enrolment, error) {
	return callWhileHealthy[Enrolment](ctx, a.client, a.newAccountRequest(http.MethodPost, account, "/enrolment"), nil)
}

// RotateKey generates another key for an account. It takes effect in the epochs that list it.
func (a *Admin) RotateKey(ctx context.Context, account string) (Enrolment, error) {
	return callWhileHealthy[Enrolment](ctx, a.client, a.newAccountRequest(http.MethodPost, account, "/keys"), nil)
}

// ListTokens describes an account's valid and void tokens.
func (a *Admin) ListTokens(ctx context.Context, account string) ([]Token, error) {
	list, err := callJSON[TokenList](ctx, a.client, a.newAccountRequest(http.MethodGet, account, "/tokens"), nil)
	return list.Tokens, err
}

// RevokeToken invalidates the token with that ID and ends its streams.
func (a *Admin) RevokeToken(ctx context.Context, account, tokenID string) error {
	_, err := callJSON[struct{}](ctx, a.client, a.newAccountRequest(http.MethodDelete, account, "/tokens/"+escapeSegment(tokenID)), nil)
	return err
}

// ExportAccount retires an account on this relay, and writes its keys, events and pending sends to
// output. It can be repeated until DiscardAccount.
func (a *Admin) ExportAccount(ctx context.Context, account string, move Move, output io.Writer) error {
	return a.client.downloadExport(ctx, a.newAccountRequest(http.MethodPost, account, "/export"), move, output)
}

// downloadExport times out only if the relay neither sends a part of the export nor answers CheckHealth.
func (c *Client) downloadExport(ctx context.Context, r request, move Move, output io.Writer) (err error) {
	watched, resetWatchdog, stop := c.watchHealth(ctx)
	defer stop()
	defer func() {
		if err != nil && ctx.Err() == nil && watched.Err() != nil {
			err = fmt.Errorf("the relay is silent and may still retire the account, so repeat the export: %w", context.Cause(watched))
		}
	}()
	r.query = url.Values{"to": {move.To}, "redirect": {strconv.FormatBool(move.Redirect)}}
	if len(move.URLs) > 0 {
		r.query.Set("urls", strings.Join(move.URLs, " "))
	}
	if move.Adoption {
		r.query.Set("adoption", "true")
	}
	if move.Force {
		r.query.Set("force", "true")
	}
	body, err := c.sendRequest(watched, r)
	if err != nil {
		return err
	}
	defer body.Close()
	// A proxy can end a truncated response without an error, so only the end frame proves completeness.
	buffered := bufio.NewWriter(output) // retains a write error, which takes precedence
	copied := io.TeeReader(progressReader{body, resetWatchdog}, buffered)
	if err = exportframe.ReadMagic(copied); err == nil {
		err = exportframe.SkipFrames(copied)
	}
	if err == nil { // the relay refuses another export until this response has ended
		_, err = io.Copy(io.Discard, body)
	}
	return cmp.Or(buffered.Flush(), err)
}

// ImportAccount makes this relay the home of an account that was exported to it.
func (a *Admin) ImportAccount(ctx context.Context, export io.Reader) (HostedAccount, error) {
	return callWithUpload[HostedAccount](ctx, a.client, a.newRequest(http.MethodPost, "/v1/admin/imports"), export)
}

// DiscardAccount deletes the keys and data of an exported account. Unless force is set, the relay
// first checks that another relay hosts the account.
func (a *Admin) DiscardAccount(ctx context.Context, account string, force bool) error {
	r := a.newAccountRequest(http.MethodDelete, account, "")
	r.query = url.Values{"force": {strconv.FormatBool(force)}}
	_, err := callJSON[struct{}](ctx, a.client, r, nil)
	return err
}

// DeleteAccount deletes the keys and data of an account, whether or not it was exported. It is refused
// while the account has pending sends. The account can return with a new key, or through an export that is not imported yet.
func (a *Admin) DeleteAccount(ctx context.Context, account string) error {
	_, err := callJSON[struct{}](ctx, a.client, a.newAccountRequest(http.MethodPost, account, "/delete"), nil)
	return err
}

// ForceDeleteAccount is DeleteAccount, but drops pending sends without a notice.
func (a *Admin) ForceDeleteAccount(ctx context.Context, account string) error {
	r := a.newAccountRequest(http.MethodPost, account, "/delete")
	r.query = url.Values{"force": {"true"}}
	_, err := callJSON[struct{}](ctx, a.client, r, nil)
	return err
}
