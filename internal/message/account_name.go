package message

// ErrOutdatedHandle refuses a request whose result depends on which account has a handle.
var ErrOutdatedHandle = RefuseTemporarily(CodeNotReady,
	"the network may use a later epoch than this relay, in which the handle belongs to another account; try again, or name the account by its ID")
