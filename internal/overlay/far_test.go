package overlay

import "testing"

func TestBandWithAHostedAccountIsNotReserved(t *testing.T) {
	t.Parallel()
	m := newConvergedMesh(t, meshOptions{relayCount: 4, accountCount: 40, limits: getSmallLimits()})
	v := m.relays[0].overlay.views.active
	own, other := v.members.accounts[0], v.members.accounts[1]
	gap := v.measureGap(own, other, clockwise)
	if v.far.isBandReserved(own, clockwise, band{gap, gap, gap}) {
		t.Errorf("the band at gap %d is reserved for the hosted account %d", gap, other)
	}
}
