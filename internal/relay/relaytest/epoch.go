package relaytest

import (
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
)

// fillerCount accounts without a key keep the removal of one account from shrinking the graph much.
const fillerCount = 40

// Graph is what the publishing network knows: the accounts, each of which follows the one before it.
type Graph struct {
	// Entries is by the network's immutable identifier, which is the handle at creation.
	Entries map[string]GraphEntry

	// Follows has further follows, as pairs of handles.
	Follows [][]string

	newcomerCount int
}

// GraphEntry is one account of a Graph.
type GraphEntry struct {
	Handle    string
	Enrolment string // empty if the account has no key
}

// SetEntry adds or replaces the account whose identifier is id.
func (g *Graph) SetEntry(id string, entry GraphEntry) {
	if g.Entries == nil {
		g.Entries = map[string]GraphEntry{}
	}
	g.Entries[id] = entry
}

// AddNewcomer adds an account without a key.
func (g *Graph) AddNewcomer() {
	g.newcomerCount++
	name := fmt.Sprint("newcomer", g.newcomerCount)
	g.SetEntry(name, GraphEntry{Handle: name})
}

// PublishEpoch publishes Graph as the next epoch, and waits until relays, by default all that run, are ready in it.
func (m *Mesh) PublishEpoch(relays ...*Relay) (number uint64) {
	if len(relays) == 0 {
		relays = m.ListRunningRelays()
	}
	m.ImportGraph()
	number = m.SignEpoch("--activate-in", "1s")
	m.UploadEpoch(relays[0])
	for _, r := range relays {
		r.WaitForEpoch(number)
	}
	return number
}

// PublishNewcomer is PublishEpoch with one more account, since a Graph that has not changed makes no new epoch.
func (m *Mesh) PublishNewcomer(relays ...*Relay) (number uint64) {
	m.Graph.AddNewcomer()
	return m.PublishEpoch(relays...)
}

// ImportGraph writes Graph to the snapshot with "graph import" and its further arguments.
func (m *Mesh) ImportGraph(arguments ...string) {
	all := Graph{Entries: maps.Clone(m.Graph.Entries)}
	for index := range fillerCount {
		name := fmt.Sprint("filler", index)
		all.SetEntry(name, GraphEntry{Handle: name})
	}
	follows, accounts, enrolments := [][]string{{"follower", "followee"}}, [][]string{{"account", "stake", "id"}}, [][]string{{"account", "enrolment"}}
	ids := slices.Sorted(maps.Keys(all.Entries))
	for index, id := range ids {
		entry, previous := all.Entries[id], all.Entries[ids[(index+len(ids)-1)%len(ids)]]
		follows, accounts = append(follows, []string{entry.Handle, previous.Handle}), append(accounts, []string{entry.Handle, "1", id})
		if entry.Enrolment != "" {
			enrolments = append(enrolments, []string{entry.Handle, entry.Enrolment})
		}
	}
	Must(m.RunCommand(append([]string{
		"graph", "import", "--follows", m.writeTable("follows.csv", append(follows, m.Graph.Follows...)), "--accounts", m.writeTable("accounts.csv", accounts),
		"--enrolments", m.writeTable("enrolments.csv", enrolments), "--out", m.GetPath("graph.snapshot"),
	}, arguments...)...))
}

// writeTable quotes every value below the header, so that none is trimmed. No value may contain a quotation mark.
func (m *Mesh) writeTable(name string, rows [][]string) (path string) {
	var text strings.Builder
	fmt.Fprintln(&text, strings.Join(rows[0], ","))
	for _, row := range rows[1:] {
		fmt.Fprintf(&text, "\"%s\"\n", strings.Join(row, `","`))
	}
	Check(os.WriteFile(m.GetPath(name), []byte(text.String()), 0o600))
	return m.GetPath(name)
}

// SignEpoch writes the snapshot's manifest with "epoch sign" and its further arguments.
func (m *Mesh) SignEpoch(arguments ...string) (number uint64) {
	output := Must(m.RunCommand(append([]string{
		"epoch", "sign", "--json", "--network", m.getNetworkPath(), "--key", m.GetPath("publisher.key"),
		"--snapshot", m.GetPath("graph.snapshot"), "--out", m.GetPath("epoch.json"), "--allow-shrink",
	}, arguments...)...))
	var result struct{ Epoch uint64 }
	Check(json.Unmarshal([]byte(output), &result))
	return result.Epoch
}

// UploadEpoch hands the manifest and the snapshot to receiver with "epoch publish".
func (m *Mesh) UploadEpoch(receiver *Relay) {
	Must(m.RunCommand("epoch", "publish", m.GetPath("epoch.json"), "--snapshot", m.GetPath("graph.snapshot"), "--relay", receiver.GetEndpoint()))
}
