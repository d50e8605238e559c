package main

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"regexp"
	"sort"
	"strconv"
	"strings"

	"golang.org/x/mod/sumdb/tlog"
)

var checkpointText = regexp.MustCompile(`^custody/([!-~]+)\n([1-9]\d{0,17})\n([!-~]{44})\n\n— `)

var errNoHeader = errors.New("an export starts with a header")

// A line is a header, a note, a confirmation or a record.
type line struct {
	Format       string
	Job          string
	HeadPosition uint64    `json:"head_position"`
	HeadHash     tlog.Hash `json:"head_hash"`

	Roster      string
	StandbyNote string `json:"standby_note"`

	SinkSignature []byte `json:"sink_signature"`
	Certificate   []byte
	Size          int64
	Root          tlog.Hash

	Record        []byte
	Index         int64
	Proof         tlog.RecordProof
	Checkpoint    string
	RosterVersion uint64 `json:"roster_version"`
	Forgotten     bool
}

// A lineage is the lines from one header to the next.
type lineage struct {
	chain
	header        line
	rosters       map[rosterID]*roster
	standbys      map[standbyOf]bool
	confirmations []line
	confirmed     bool
	// How many of its records only revoked keys certify.
	onSinksWord int
}

func verifyExport(export io.Reader, trusted federation, verified func(*lineage)) error {
	var current *lineage
	finish := func() error {
		if current == nil {
			return errNoHeader
		}
		if current.length <= current.header.HeadPosition {
			return errors.New("it is missing")
		}
		if current.onSinksWord > 0 && !current.confirmed {
			return errors.New("only revoked keys certify one of its records, and the sink does not confirm it")
		}
		verified(current)
		return nil
	}
	accept := func(text []byte) error {
		var next line
		switch err := json.Unmarshal(text, &next); {
		case err != nil:
			return err
		case !hasKnownFields(text):
			return errors.New("the line's fields are not those of a header, a note, a confirmation or a record")
		case next.Format == "" && current == nil:
			return errNoHeader
		case next.Format == "":
			return current.add(next, trusted)
		case next.Format != "custody-lineage/v1":
			return fmt.Errorf("unknown format %q", next.Format)
		case current != nil:
			if err := finish(); err != nil {
				return err
			}
		}
		current = &lineage{
			chain: chain{job: next.Job}, header: next,
			rosters: map[rosterID]*roster{}, standbys: map[standbyOf]bool{},
		}
		return nil
	}

	lines := bufio.NewScanner(export) // Refuses a line over 64 KiB.
	var err error
	for err == nil && lines.Scan() {
		if text := bytes.Trim(lines.Bytes(), "\ufeff \t"); len(text) > 0 {
			err = accept(text)
		}
	}
	if err == nil {
		err = lines.Err()
	}
	if err == nil {
		err = finish()
	}
	if err != nil && current != nil {
		return fmt.Errorf("job %q, record %d: %w", current.job, current.length, err)
	}
	return err
}

// hasKnownFields is stricter than json.Unmarshal, which ignores case, strangers and null.
func hasKnownFields(text []byte) bool {
	var fields map[string]json.RawMessage
	if json.Unmarshal(text, &fields) != nil {
		return false
	}
	var names []string
	for name, value := range fields {
		if string(value) == "null" {
			return false
		}
		if name != "forgotten" || string(value) != "true" || fields["record"] == nil {
			names = append(names, strconv.Quote(name))
		}
	}
	sort.Strings(names)
	switch strings.Join(names, " ") {
	case `"format" "head_hash" "head_position" "job"`, `"roster"`, `"standby_note"`,
		`"certificate" "index" "proof" "root" "sink_signature" "size"`,
		`"checkpoint" "index" "proof" "record" "roster_version"`:
		return true
	}
	return false
}

func (l *lineage) add(next line, trusted federation) error {
	if next.Roster != "" {
		opened, err := openRoster(next.Roster, trusted.zones)
		if err == nil {
			l.rosters[opened.rosterID] = opened
		}
		return err
	}
	switch {
	case (next.StandbyNote != "" || next.SinkSignature != nil) && l.length > 0:
		return errors.New("standby notes and confirmations must come before the records")
	case next.StandbyNote != "":
		return l.addStandbyNote(next.StandbyNote, trusted.zones)
	case next.SinkSignature != nil:
		l.confirmations = append(l.confirmations, next)
		return nil
	}
	certified, err := l.certified(next)
	switch head := l.header.HeadPosition; {
	case err != nil:
		return err
	case l.length > head:
		return errors.New("it lies beyond the sink's head")
	case l.length == head && certified.position == head && certified.hash != l.header.HeadHash:
		return errors.New("fork: it is not the sink's head")
	}
	if err := l.checkConfirmed(certified, trusted.shardOf(l.job)); err != nil {
		return err
	}
	return l.extend(certified)
}

func (l *lineage) certified(entry line) (*record, error) {
	parsed, err := parseRecord(entry.Record)
	if err != nil {
		return nil, err
	}
	fields := checkpointText.FindStringSubmatch(entry.Checkpoint)
	if fields == nil || fields[1] != parsed.zone {
		return nil, errors.New("its checkpoint is not one of the zone that wrote it")
	}
	roster := l.rosters[rosterID{parsed.zone, entry.RosterVersion}]
	if roster == nil {
		return nil, fmt.Errorf("roster %d of %s is missing", entry.RosterVersion, parsed.zone)
	}
	if err := roster.certifies(entry.Checkpoint, parsed.timeMs); entry.Forgotten && errors.Is(err, errRevoked) {
		l.onSinksWord++
	} else if err != nil {
		return nil, err
	}
	size, _ := strconv.ParseInt(fields[2], 10, 64)
	root, err := tlog.ParseHash(fields[3])
	if err == nil {
		err = tlog.CheckRecord(entry.Proof, size, root, entry.Index, parsed.hash)
	}
	if err != nil {
		return nil, fmt.Errorf("the inclusion proof fails: %w", err)
	}
	return parsed, nil
}
