# Time zone data

## Problem

`MSK`, `ART` and `SGT` always had today's offset, so `'2012-07-01 12:00 MSK'` was an hour off. `to_char(..., 'TZ')` printed
`Z` in UTC, and the JDK's locale names (`GST`) where PostgreSQL prints the IANA abbreviation (`+04`). PostgreSQL maps about
fifty abbreviations to a region, and takes the offset of the last period in which the region used that abbreviation. Both
need the abbreviation of each period, which the JDK's database does not hold.

## Options

| Option | Result |
|---|---|
| Map each abbreviation to its region in the JDK | Wrong for `MSK` in every summer before 2011, and no help for `TZ` |
| Read the system's zoneinfo files | Nodes of one cluster could disagree, and small images have none |
| Joda-Time's bundled IANA database | Chosen for what the JDK lacks: one version per build, with abbreviations, and with the history before 1970 of regions that the JDK merges, such as Amsterdam |

`TimeZone` keeps its lookup table from 1970 to 2106, so conversions cost what they did.

## Check

Every abbreviation and every zone name of PostgreSQL 15 with Debian's tzdata 2025b was compared at 731 instants from 1900 to
2024. The differences that remain are in the data: alias names (`CET`, `WET`, `Iceland`) that the two builds link to
different regions, and Tijuana's revised history. Joda-Time calls Windhoek's +02 from 1990 to 1994 `WAT`; `ZoneHistory` corrects it.

The first version took all offsets from Joda-Time, and passed that check. The random queries then showed Havana an hour off
from 1 November 2026: Joda-Time misplaces a recurring transition at midnight on the first of a month. Samples 62 days apart
had missed it. Offsets since 1970 therefore come from the JDK again, and an abbreviation is used only where both sources agree
on the offset. Joda-Time's version is the one whose data matches the JDK's.
