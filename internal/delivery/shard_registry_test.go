package delivery_test

import (
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/delivery"
)

func TestShardRegistrySurvivesCompactionAndReturnsWithALateTail(t *testing.T) {
	w, owner, _ := newPair(t, func(limits *delivery.Limits) { limits.CompactionSlackBytes = 256 })
	home := owner.home
	home.engine.RegisterShard(w.now, 1, nil)
	home.engine.RegisterShard(w.now, 1, []byte("membership"))
	registeredEnd := home.log.End()
	for range 50 {
		home.engine.RegisterShard(w.now, 2, make([]byte, 4096))
		w.runFor(time.Second)
	}
	w.runFor(5 * time.Second)
	expectEqual(t, "whether the entry was trimmed", home.log.Start() >= registeredEnd, true)
	home.restart()
	expectEqual(t, "entry after a restart", string(home.engine.ListRegisteredShards()[1]), "membership")
	home.receiveLateTail(home.loseTail(home.log.Start()))
	expectEqual(t, "entry after a late tail", string(home.engine.ListRegisteredShards()[1]), "membership")
}
