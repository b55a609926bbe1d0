package client

import (
	"sync"
	"time"
)

// untrackedMessages holds the saved messages whose Follower has been closed, or has lost their account to a move, for the next
// Follower of their token. The zero value is ready for use, also concurrently.
type untrackedMessages struct {
	mutex   sync.Mutex
	byToken map[string]map[string]trackedMessage // then by their keys in deadlineTracker.pending
}

// takeMessages ends the tracking by f of the messages that were sent with a token that isTaken selects.
// It drops the messages that have waited for a Follower for maxOutcomeWait after their deadline.
func (u *untrackedMessages) takeMessages(f *Follower, isTaken func(token string) bool) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	for heldToken, messages := range u.byToken {
		for key, tracked := range messages {
			if time.Since(tracked.probeAt) > maxOutcomeWait {
				delete(messages, key)
			}
		}
		if len(messages) == 0 {
			delete(u.byToken, heldToken)
		}
	}
	if u.byToken == nil {
		u.byToken = map[string]map[string]trackedMessage{}
	}
	f.deadlines.mutex.Lock()
	defer f.deadlines.mutex.Unlock()
	for key, tracked := range f.deadlines.pending {
		if senderToken := f.tokens[tracked.from]; isTaken(senderToken) {
			if u.byToken[senderToken] == nil {
				u.byToken[senderToken] = map[string]trackedMessage{}
			}
			u.byToken[senderToken][key] = tracked
			delete(f.deadlines.pending, key)
		}
	}
}

// giveMessages makes f track the messages of its tokens. Their relay gets all of noticeTimeout again.
func (u *untrackedMessages) giveMessages(f *Follower) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	for token, messages := range u.byToken {
		account, isFollowed := f.accountsByToken[token]
		if !isFollowed {
			continue
		}
		for key, tracked := range messages {
			tracked.from, tracked.noticeAt = account, time.Time{}
			f.deadlines.addMessage(key, tracked)
		}
		delete(u.byToken, token)
	}
}

// isUnfollowed reports whether no open Follower has token. One that has it may see outcomes that the next would then miss.
func (c *Client) isUnfollowed(token string) bool {
	for follower := range c.followers.Range {
		if _, isFollowed := follower.(*Follower).accountsByToken[token]; isFollowed {
			return false
		}
	}
	return true
}
