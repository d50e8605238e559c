package main

import (
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"golang.org/x/mod/sumdb/note"
)

var rosterText = regexp.MustCompile(
	`^custody-roster/v1\nzone ([!-~]+)\nversion ([1-9]\d{0,17})\nquorum ([1-9]\d?)\n((?:key [!-~]+\n){1,32})\n`)

// The export may be honest, and newer than the federation file.
var errUnknownZone = errors.New("which is not in the federation")

type rosterID struct {
	zone    string
	version uint64
}

type roster struct {
	rosterID
	site   site
	keys   []note.Verifier
	texts  []string
	quorum int
}

// openRootNote checks a note that a zone's root key signs. The pattern's first group is the zone.
func openRootNote(what string, pattern *regexp.Regexp, signed string, zones map[string]site) ([]string, site, error) {
	fields := pattern.FindStringSubmatch(signed)
	if fields == nil {
		return nil, site{}, fmt.Errorf("the %s is malformed", what)
	}
	zone, known := zones[fields[1]]
	if !known {
		return nil, zone, fmt.Errorf("the %s is of %s, %w", what, fields[1], errUnknownZone)
	}
	root, err := note.NewVerifier(zone.RootKey)
	if err != nil {
		return nil, zone, err
	}
	opened, err := openNote(signed, []note.Verifier{root}, 1)
	if err != nil || opened.Text+"\n" != fields[0] {
		return nil, zone, fmt.Errorf("the %s is not signed by the root key of %s alone", what, zone.Name)
	}
	return fields, zone, nil
}

func openRoster(signed string, zones map[string]site) (*roster, error) {
	fields, zone, err := openRootNote("roster", rosterText, signed, zones)
	if err != nil {
		return nil, err
	}
	version, _ := strconv.ParseUint(fields[2], 10, 64)
	r := &roster{rosterID: rosterID{zone.Name, version}, site: zone}
	r.quorum, _ = strconv.Atoi(fields[3])
	publicKeys := map[string]bool{}
	for _, line := range strings.Split(strings.TrimSuffix(fields[4], "\n"), "\n") {
		key, err := note.NewVerifier(strings.TrimPrefix(line, "key "))
		if err != nil {
			return nil, err
		}
		r.keys = append(r.keys, key)
		r.texts = append(r.texts, strings.TrimPrefix(line, "key "))
		publicKeys[strings.SplitN(line, "+", 3)[2]] = true
	}
	if len(publicKeys) != len(r.keys) || r.quorum != len(r.keys)/2+1 {
		return nil, errors.New("the roster's quorum is not a majority of distinct keys")
	}
	return r, nil
}

var errRevoked = errors.New("revoked key")

// certifies checks that the roster's word counts for a record of this date under this checkpoint.
// It returns errRevoked only if nothing else is wrong.
func (r *roster) certifies(checkpoint string, timeMs uint64) error {
	opened, err := openNote(checkpoint, r.keys, r.quorum)
	if err != nil {
		return err
	}
	for _, retired := range r.site.RetiredRosters {
		if r.version <= retired.Version && timeMs > retired.TimeMs {
			return fmt.Errorf("retired keys: the record is newer than roster %d", r.version)
		}
	}
	for _, signature := range opened.Sigs {
		signer := fmt.Sprintf("%s+%08x+", signature.Name, signature.Hash)
		for _, key := range r.texts {
			if strings.HasPrefix(key, signer) && r.site.revokes(key) {
				return fmt.Errorf("%w: %s", errRevoked, signature.Name)
			}
		}
	}
	return nil
}

// openNote is stricter than note.Open, which wants one signer and skips repeats and strangers.
func openNote(signed string, keys []note.Verifier, quorum int) (*note.Note, error) {
	opened, err := note.Open([]byte(signed), note.VerifierList(keys...))
	var unverified *note.UnverifiedNoteError
	switch {
	case errors.As(err, &unverified) || err == nil && len(opened.UnverifiedSigs) > 0:
		return nil, errors.New("unknown key")
	case err != nil:
		return nil, err
	case strings.Count(signed[len(opened.Text)+1:], "\n") != len(opened.Sigs):
		return nil, errors.New("a signer is counted twice")
	case len(opened.Sigs) < quorum:
		return nil, fmt.Errorf("too few signers: %d of the %d needed", len(opened.Sigs), quorum)
	}
	return opened, nil
}
