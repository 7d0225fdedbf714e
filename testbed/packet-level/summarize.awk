# Summarizes the output of link-emulator, and exits with 1 if any window of 1 s exceeds budget_mbit.
#
# The backlog phase runs from the start of the first to the end of the last 100 ms after the heal in which the rate
# reaches 80% of the budget, or of the capacity if that is lower.
{
  if ($1) heal_ms = NR
  total[0, NR] = total[0, NR - 1] + $2
  total[1, NR] = total[1, NR - 1] + $3
}

function get_ratio(side, start_ms, end_ms) {
  return (total[side, end_ms] - total[side, start_ms]) / (end_ms - start_ms) / (budget_mbit * 125)
}

END {
  threshold = 0.8 * (capacity_mbit < budget_mbit ? capacity_mbit / budget_mbit : 1)
  for (side = 0; side < 2; side++) {
    peak = first_ms = last_ms = 0
    for (ms = 1000; ms <= NR; ms++) {
      if (get_ratio(side, ms - 1000, ms) > peak) peak = get_ratio(side, ms - 1000, ms)
      if (ms - 100 >= heal_ms && get_ratio(side, ms - 100, ms) >= threshold) {
        if (!first_ms) first_ms = ms - 100
        last_ms = ms
      }
    }
    printf "%s Harbor: worst second %.1f%%", side ? "From" : "To", 100 * peak
    if (first_ms) {
      printf "; backlog phase from %.2f s to %.2f s after the heal, at %.1f%%",
        (first_ms - heal_ms) / 1000, (last_ms - heal_ms) / 1000, 100 * get_ratio(side, first_ms, last_ms)
    }
    print ""
    if (peak > 1) exceeded = 1
  }
  exit exceeded
}
