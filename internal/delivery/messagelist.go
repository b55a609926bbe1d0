package delivery

// messageList links the retained messages in the order of their records, so that compaction finds the
// oldest without a scan.
type messageList struct{ oldest, newest *outgoing }

func (l *messageList) pushNewest(added *outgoing) {
	added.older, added.newer = l.newest, nil
	if l.newest == nil {
		l.oldest = added
	} else {
		l.newest.newer = added
	}
	l.newest = added
}

func (l *messageList) remove(removed *outgoing) {
	if removed.older == nil {
		l.oldest = removed.newer
	} else {
		removed.older.newer = removed.newer
	}
	if removed.newer == nil {
		l.newest = removed.older
	} else {
		removed.newer.older = removed.older
	}
	removed.older, removed.newer = nil, nil
}
