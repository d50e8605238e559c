// Command verifier-go checks a lineage export as docs/formats.md specifies it. It shares no code
// with Custody: notes and proofs are checked by the packages behind Go's checksum database.
package main

import (
	"errors"
	"fmt"
	"os"
)

func main() {
	if len(os.Args) != 3 {
		exit(2, "usage: verifier-go FEDERATION_FILE EXPORT_FILE")
	}
	trusted, err := readFederation(os.Args[1])
	if err != nil {
		exit(2, err)
	}
	file, err := os.Open(os.Args[2])
	if err != nil {
		exit(2, err)
	}
	err = verifyExport(file, trusted, func(l *lineage) {
		bySink := "The last is unconfirmed"
		if l.confirmed {
			bySink = "The sink confirmed the last"
		}
		if l.onSinksWord > 0 {
			bySink += fmt.Sprintf(". Only the sink vouches for %d, whose keys are revoked", l.onSinksWord)
		}
		fmt.Printf("verified %q: %d records, which may not be all. %s\n", l.job, l.length, bySink)
	})
	if errors.Is(err, errUnknownZone) {
		exit(3, err)
	} else if err != nil {
		exit(1, err)
	}
}

func exit(code int, message any) {
	fmt.Fprintln(os.Stderr, message)
	os.Exit(code)
}
