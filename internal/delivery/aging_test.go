package delivery_test

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/epoch/epochtest"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/store"
)

// setAgedLimits makes a few messages do what takes millions on a busy relay: checkpoints, and runs of history and pairs.
func setAgedLimits(limits *delivery.Limits) {
	limits.CheckpointBytes, limits.HistoryMessages, limits.ResidentPairs = 2<<10, 4, 1
}

// readAndAcknowledge discards the new events of users.
func readAndAcknowledge(users ...*user) {
	for _, reader := range users {
		reader.readNewEvents()
		reader.events = nil
		reader.acknowledge()
	}
}

func TestPromisesHoldWithCheckpointsAndArchives(t *testing.T) {
	for seed := range uint64(*seedCount) / 2 {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) {
			t.Parallel()
			runModel(t, seed+seed/2%2*firstAutoRetrySeed, 0, func(w *world) {
				setAgedLimits(&w.limits)
				w.limits.CompactionSlackBytes = []int64{4 << 10, 64 << 10, 1 << 30}[seed%3]
				w.hasFollowers = seed%2 == 1
				for _, relay := range w.relays {
					relay.restart()
				}
			})
		})
	}
}

func TestRestartReplaysABoundedTail(t *testing.T) {
	const roundCount, messagesPerRound = 40, 50
	w, sender, recipient := newPair(t, func(limits *delivery.Limits) {
		limits.CheckpointBytes, limits.HistoryMessages, limits.CompactionSlackBytes = 32<<10, 64, 1<<30
	})
	offline, padding := w.users[4], strings.Repeat("x", 100) // it shares the recipient's relay
	unread := w.users[2].sendNumbered(offline, padding, 30)
	for round := range roundCount {
		sender.sendNumbered(recipient, fmt.Sprint(round, padding), messagesPerRound)
		w.runFor(2 * time.Second)
		readAndAcknowledge(sender, recipient)
	}
	for _, home := range []*testRelay{sender.home, recipient.home} {
		recordCount := len(home.log.records)
		home.log.readCount = 0
		home.restart()
		expectBetween(t, "records that the restart has read", home.log.readCount, 1, recordCount/2)
		expectBetween(t, "bytes of a replay", home.engine.Status().ReplayBytes, 1, int64(home.log.end)/2)
	}
	offline.expectBodies(unread...)
	for round := range roundCount {
		sender.sendNumbered(recipient, fmt.Sprint(round, padding), messagesPerRound)
	}
	expectEqual(t, "repeated submissions", sender.home.getCount("submissions_repeated"), roundCount*messagesPerRound)
	expectEqual(t, "history size", sender.home.engine.Status().HistoryMessages, roundCount*messagesPerRound)
}

// archivePair has other senders write to the home of recipient until its idle pairs have left memory.
func archivePair(t *testing.T, recipient *user, otherSenders ...*user) {
	readAndAcknowledge(recipient)
	recipient.world.runFor(5 * time.Second)
	for _, other := range otherSenders {
		other.deliverEach(recipient, fmt.Sprint("at ", recipient.world.now))
		readAndAcknowledge(recipient)
	}
	expectBetween(t, "archived pairs", recipient.home.engine.Status().ArchivedPairs, 1, 100)
}

func TestArchivedPairRecognizesARepeatedMessage(t *testing.T) {
	for name, changeHome := range homeChanges {
		t.Run(name, func(t *testing.T) {
			w, sender, recipient := newPair(t, setAgedLimits)
			w.dropReplies = true
			saved := sender.send(recipient, "once")
			w.runFor(time.Second)
			recipient.expectBodies("once")
			sender.home.isCutOff, w.dropReplies = true, false
			archivePair(t, recipient, w.users[2], w.users[5])
			changeHome(recipient)
			home := recipient.home
			home.log.loaded, home.log.coldReadCount = map[store.Position]bool{}, 0
			for range 20 { // which makes the archive cold
				w.users[2].deliverEach(recipient, fmt.Sprint("at ", w.now))
				readAndAcknowledge(recipient)
			}
			restoredCount, coldReadCount := home.getCount("restored_pairs"), home.log.coldReadCount
			sender.home.isCutOff = false
			w.runFor(time.Minute)
			recipient.expectBodies()
			expectEqual(t, "state", sender.getStatus(saved.ID).State, message.StateDelivered)
			expectEqual(t, "restored pairs", home.getCount("restored_pairs"), restoredCount+1)
			expectEqual(t, "reads of the disk in a step", home.log.coldReadCount, coldReadCount)
		})
	}
}

func TestArchivedPairWithinOneLogIsReadOutsideTheStep(t *testing.T) {
	w, _, recipient := newPair(t, setAgedLimits)
	neighbour, home := w.users[4], recipient.home
	neighbour.deliverEach(recipient, "first")
	archivePair(t, recipient, w.users[2], w.users[5])
	for range 20 { // which makes the archive cold
		w.users[2].deliverEach(recipient, fmt.Sprint("at ", w.now))
		readAndAcknowledge(recipient)
	}
	home.log.loaded = map[store.Position]bool{}
	restoredCount := home.getCount("restored_pairs")
	neighbour.deliverEach(recipient, "second")
	recipient.expectBodies("second")
	expectEqual(t, "restored pairs", home.getCount("restored_pairs"), restoredCount+1)
	expectEqual(t, "reads of the disk in a step", home.log.coldReadCount, 0)
}

// The pair is in memory throughout, or leaves it between the two batches, or after both.
func TestArchivedFingerprintsRecognizeRepeatedKeys(t *testing.T) {
	loseKeys := map[string]func(sender *user){
		"data loss": func(sender *user) { sender.home.loseTail(0) },
		"new lineage": func(sender *user) {
			sender.deleteAccount()
			sender.createAgain(sender.world.relays[2])
		},
	}
	for lossName, lose := range loseKeys {
		for changeName, changeHome := range homeChanges {
			for evictionCount := range 3 {
				t.Run(fmt.Sprint(lossName, ",", changeName, ",", evictionCount), func(t *testing.T) {
					w, sender, recipient := newPair(t, setAgedLimits)
					var bodies []string
					for batch := range 2 {
						for number := range 20 {
							bodies = append(bodies, fmt.Sprint(batch, ".", number))
							sender.deliverEach(recipient, bodies[len(bodies)-1])
						}
						if batch < evictionCount {
							archivePair(t, recipient, w.users[2], w.users[5])
						}
					}
					readAndAcknowledge(recipient)
					expectBetween(t, "runs", recipient.home.getCount("archived_runs"), 2, 100)
					lose(sender)
					sender.deliverEach(recipient, "new")
					changeHome(recipient)
					sender.deliverEach(recipient, bodies...)
					recipient.expectBodies("new")
					expectEqual(t, "failed messages", sender.home.engine.Status().FailedMessages, 0)
				})
			}
		}
	}
}

func TestFingerprintsOfABusyPairLeaveMemoryAndExpire(t *testing.T) {
	const messagesPerMinute = 20
	w, sender, recipient := newPair(t, func(limits *delivery.Limits) { limits.ResidentPairs = 4 })
	w.startFollowers()
	for minute := range 180 {
		sender.sendNumbered(recipient, fmt.Sprint(minute, "."), messagesPerMinute)
		w.runFor(time.Minute)
		if readAndAcknowledge(sender, recipient); minute%10 == 9 {
			w.changeEpoch(epochtest.Change{})
			w.removeOldestEpoch()
		}
	}
	for name, engine := range map[string]*delivery.Engine{"leader": recipient.home.engine, "follower": recipient.home.follower} {
		expectBetween(t, "fingerprints in memory of the "+name, engine.State.Pairs().ReleasedCount(), 0, 3*messagesPerMinute)
		expectBetween(t, "runs of the "+name, engine.Status().ArchivedPairs, 25, 35)
	}
}

// runPairsOnce delivers one message in each of count new pairs, 30 s apart, through epoch changes.
func (w *world) runPairsOnce(count int) {
	for number := range count {
		sender, recipient := w.users[number%len(w.users)], w.users[(number+1+number/len(w.users))%len(w.users)]
		sender.deliverEach(recipient, strconv.Itoa(number))
		readAndAcknowledge(sender, recipient)
		if w.runFor(28 * time.Second); number%20 == 19 {
			w.changeEpoch(epochtest.Change{})
			w.removeOldestEpoch()
		}
	}
}

func TestLeaderAndFollowerArchiveAndExpireAlike(t *testing.T) {
	w := newWorld(t, 1, 1, 40, func(limits *delivery.Limits) {
		limits.CheckpointBytes, limits.CompactionSlackBytes, limits.HistoryMessages, limits.ResidentPairs = 2<<10, 16<<10, 16, 16
	})
	w.startFollowers()
	w.runPairsOnce(3 * 120)
	relay := w.relays[0]
	for name, status := range map[string]delivery.Status{"leader": relay.engine.Status(), "follower": relay.follower.Status()} {
		expectBetween(t, "pairs in memory of the "+name, status.Pairs, 1, 20)
		expectBetween(t, "archived pairs of the "+name, status.ArchivedPairs, 100, 150)
		expectBetween(t, "history size of the "+name, status.HistoryMessages, 115, 150)
	}
	if relay.log.start == 0 {
		t.Error("the log was never trimmed")
	}
}

// The leader has seen the keys only in a checkpoint, and one run is too small for them.
func TestRunKeepsTheKeysOfAReplayFromAnEarlierStart(t *testing.T) {
	w, sender, recipient := newPair(t, func(limits *delivery.Limits) { limits.CheckpointBytes, limits.HistoryMessages = 2<<10, 64 })
	home := sender.home
	home.log.capacity = 200 << 10
	w.startFollowers()
	var bodies []string
	deliver := func(count int) {
		for range count {
			bodies = append(bodies, fmt.Sprint(len(bodies)))
			sender.deliverEach(recipient, bodies[len(bodies)-1])
			readAndAcknowledge(sender, recipient)
		}
	}
	deliver(64)
	for checkpointCount := home.getCount("checkpoints"); home.getCount("checkpoints") == checkpointCount; {
		recipient.deliverEach(sender, fmt.Sprint("at ", w.now))
		readAndAcknowledge(sender, recipient)
	}
	follower := home.follower
	w.hasFollowers, home.follower = false, nil
	home.restart()
	home.follower = follower
	deliver(4)
	expectBetween(t, "runs", home.getCount("archived_runs"), 1, 4)
	home.restart()
	expectEqual(t, "history size", home.engine.Status().HistoryMessages, len(bodies))
	sender.deliverEach(recipient, bodies...)
	expectEqual(t, "repeated submissions", home.getCount("submissions_repeated"), len(bodies))
}

func TestUnreadablePairStopsTheEngineBeforeARecordHidesIt(t *testing.T) {
	w, sender, recipient := newPair(t, setAgedLimits)
	home := recipient.home
	sender.deliverEach(recipient, "kept")
	readAndAcknowledge(recipient)
	position := home.log.end
	sender.deliverEach(recipient, "late")
	tail := home.loseTail(position)
	for !home.engine.State.PairArchive().MayHaveArchivedPair(home.engine.State.FindAccount(recipient.account.ID), sender.account.ID) && w.now < clock.Instant(time.Hour) {
		archivePair(t, recipient, w.users[2], w.users[5])
	}
	home.log.pageErr = errors.New("injected read error")
	end := home.log.end
	home.receiveLateTail(tail)
	expectEqual(t, "error of the engine", errors.Is(home.engine.Err(), home.log.pageErr), true)
	index := home.findLastRecord(func(stored *record.Record) bool {
		pairSender, concernsPair := stored.GetPairSender()
		return concernsPair && pairSender == sender.account.ID
	})
	expectBetween(t, "position of the pair's last record", home.log.positions[index], 0, end-1)
}
