# Zones take turns at five places along a line, with the sink in the middle.
def place: if . == "sink" then 165 else [0, 330, 83, 247, 33][((.[1:] | tonumber) - 1) % 5] end;

# The round trip of a `link` line.
def trip_ms: (.a[0] | place) - (.b[0] | place) | fabs | if . == 0 then 2 else . + 10 end;
