package message

import (
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/exportframe"
	"mosaiccommons.example/hypermesh/internal/identity"
)

// MaxExportPieceSize is the size limit of a piece of an export, in bytes.
const MaxExportPieceSize = exportframe.MaxPayloadSize

// Move names the only relay that may import an export.
type Move struct {
	Destination identity.RelayTag
	// URLs and IsAdoption are those of the type Destination. A repetition without URLs keeps the earlier ones.
	URLs       string
	IsAdoption bool
	// PushSigner is PushSubscription.Signer for this relay's own key.
	PushSigner [32]byte
	// Redirect replaces the destination of an earlier export. The new one has a higher move counter.
	Redirect bool
	// IsForced marks a Redirect whose earlier destination may have imported the account.
	IsForced bool
	// IsCancellation marks a move whose Destination is this relay, which will resume from its own data.
	IsCancellation bool
	// IsLocal marks a move between shards of one relay, which keeps its Restriction and push subscriptions.
	IsLocal bool
}

// Export describes an account that its home relay has retired.
type Export struct {
	Lineage     identity.Lineage
	MoveCounter uint32 // the account's move counter at its new home
}

// ErrKeysMissing is the result of Mover.BeginImport for an export that the relay has already imported,
// but whose keys it has lost. Adding the keys restores the account.
var ErrKeysMissing = Refuse(CodeConflict, "the account has been imported, and only its keys are missing")

// Mover moves an account's events, watermarks, pending sends, tokens and block list between
// relays. Private keys travel separately. The caller must have authenticated the operator, and
// the rules for calls and callbacks are those of Service.
type Mover interface {
	// BeginExport durably retires account on this relay. It can be repeated until DiscardExport.
	// It returns CodeConflict for another destination than before, unless move.Redirect is set.
	BeginExport(now clock.Instant, account identity.AccountID, move Move, done func(Export, error))
	// ReadExport returns the piece at offset, which starts at 0, and the offset of the next
	// piece. An empty piece marks the end. After a restart, begin again with BeginExport.
	ReadExport(now clock.Instant, account identity.AccountID, offset uint64) (piece []byte, next uint64, err error)
	// DeleteAccount deletes an account's keys, events, pending sends, tokens and block list.
	DeleteAccount(now clock.Instant, account identity.AccountID, done func(error))
	// DiscardExport is DeleteAccount, but returns CodeConflict unless the account was exported.
	DiscardExport(now clock.Instant, account identity.AccountID, done func(error))

	// BeginImport starts or restarts an import. It returns CodeConflict if the account has
	// already reached the export's move counter on this relay.
	BeginImport(now clock.Instant, account identity.AccountID, export Export) error
	// ImportPiece stores the next piece of the export.
	ImportPiece(now clock.Instant, account identity.AccountID, piece []byte, done func(error))
	// FinishImport activates the account. It fails unless every piece has been imported.
	FinishImport(now clock.Instant, account identity.AccountID, done func(error))
}
