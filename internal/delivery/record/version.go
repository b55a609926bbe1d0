package record

// Version is that of the format of a record or a piece. Every release reads all versions up to its LatestVersion.
//
// A record is written in the earliest version that can express it, but not before BaseVersion. So an earlier release
// reads a later one's log and exports, except for the records that need the later version. Before an engine appends one
// of those, it must ask whether all machines that replay its log can read it: see core.Environment.CanAppend.
type Version uint8

const (
	// BaseVersion is the LatestVersion of the first release that had groups, whose machines do not state theirs.
	BaseVersion Version = 3
	// LatestVersion is the latest that this release reads.
	LatestVersion Version = 4
)

// GetVersion returns the version in which the records of kind k are written. A new field needs a new kind.
func (k Kind) GetVersion() Version {
	if k == KindSharedEntries || k == KindRestrictionChoice {
		return 4
	}
	return BaseVersion
}
