package sim

import (
	"slices"

	"mosaiccommons.example/hypermesh/internal/lab/workload"
)

// FirstListSeed + N is the scenario of seed N, in which some messages have several recipients.
const FirstListSeed = 1 << 40

// addRecipients gives a third of the messages up to seven more.
func (g *generator) addRecipients() {
	var trace []workload.Send
	for _, send := range g.load.Trace {
		trace = append(trace, send)
		listed := []workload.Account{send.Recipient}
		for range choose(g, 0, 0, 1+g.IntN(7)) {
			send.Recipient, send.IsSameMessage = choose(g, g.hosted...), true
			if !slices.Contains(listed, send.Recipient) && !g.isNearReplacement(send) {
				trace, listed = append(trace, send), append(listed, send.Recipient)
			}
		}
	}
	g.load.Trace = trace
}
