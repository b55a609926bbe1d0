package enrolment

import "testing"

func TestClaimedHandleHasNoInvisibleCharacter(t *testing.T) {
	for handle, isValid := range map[string]bool{
		"dana": true, "\u0645\u06cc\u200c\u0631\u0648\u0645": true,
		"dana\u202e": false, "dana\ufe0f": false, "dana\U000e0100": false, "dana\u2800": false, "dana\u200d": false, "da\u200cna": false, "\u200d\u0645": false,
	} {
		if err := CheckClaimedHandle(handle); (err == nil) != isValid {
			t.Errorf("%+q gets the error %v, expected it to be valid: %t", handle, err, isValid)
		}
	}
}
