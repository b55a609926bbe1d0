package message

// Prefetcher takes notice of the calls of a Service that are about to follow, so that their cache misses
// overlap. Its methods change nothing, and accept any arguments.
type Prefetcher interface {
	// PrefetchSubmissions precedes Authenticate and Submit for each of submissions.
	PrefetchSubmissions(submissions []SubmissionFrom)
	// PrefetchSessions precedes ReadEvents or AcknowledgeLazily for each of sessions.
	PrefetchSessions(sessions []*Session)
}

// PrefetchCount is the number of calls that one call of a Prefetcher should cover. Their data fits in a level 2 cache.
const PrefetchCount = 64

// SubmissionFrom is a Submission and the handle of its sender, who is not authenticated yet.
type SubmissionFrom struct {
	*Submission
	From string
}
