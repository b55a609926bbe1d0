package sim

import (
	"slices"

	"mosaiccommons.example/hypermesh/internal/lab/workload"
)

// FirstListSeed + N is the scenario of seed N, in which some messages have several recipients.
const FirstListSeed = 1 << 40

// addRecipients gives a third of the messages up to seven more, and one in twelve those of a chat, whose list recurs.
func (g *generator) addRecipients() {
	var trace []workload.Send
	chat := g.drawHosted(11)
	for _, send := range g.load.Trace {
		trace = append(trace, send)
		listed := []workload.Account{send.Recipient}
		added := g.drawHosted(choose(g, 0, 0, 1+g.IntN(7)))
		if len(added) == 0 && g.IntN(8) == 0 {
			added = chat
		}
		for _, recipient := range added {
			send.Recipient, send.IsSameMessage = recipient, true
			if !slices.Contains(listed, send.Recipient) && !g.isNearReplacement(send) {
				trace, listed = append(trace, send), append(listed, send.Recipient)
			}
		}
	}
	g.load.Trace = trace
}

// drawHosted returns count hosted accounts, which may repeat.
func (g *generator) drawHosted(count int) (drawn []workload.Account) {
	for range count {
		drawn = append(drawn, choose(g, g.hosted...))
	}
	return drawn
}
