// How times and decisions are put into words.

export function span(milliseconds) {
  const seconds = Math.max(0, Math.floor(milliseconds / 1000));
  const minutes = Math.floor(seconds / 60);
  const hours = Math.floor(minutes / 60);
  if (minutes < 2) return `${seconds} s`;
  if (hours < 1) return `${minutes} min`;
  if (hours < 48) return `${hours} h ${minutes % 60} min`;
  return `${Math.floor(hours / 24)} days`;
}

/** In UTC, which ships and platforms share. The date is left out if it is that of `now`. */
export function clock(time, now) {
  const date = new Date(time);
  if (Number.isNaN(date.getTime())) return "at an unknown time";
  const [day, rest] = date.toISOString().split("T");
  const today = new Date(now).toISOString().startsWith(day);
  return `${today ? "" : `${day} `}${rest.slice(0, 8)} UTC`;
}

export const count = (number, noun) => `${number} ${noun}${number === 1 ? "" : "s"}`;

/** Shortens the ids in a sentence to the length that the commands print. */
export const briefly = (sentence) => sentence.replace(/\b([0-9a-f]{12})[0-9a-f]{52}\b/g, "$1");

export function someOf(names) {
  const shown = names.slice(0, 5).join(", ");
  return names.length > 5 ? `${shown} and ${names.length - 5} more` : shown;
}

/** A record cites its lockout or dispatch by id; `subjects` holds the names behind known ids. */
export function describe(record, subjects) {
  const cited = record.lockout ?? record.dispatch;
  const { turbine = `#${cited?.slice(0, 8)}`, crew } = { ...subjects.get(cited), ...record };
  switch (record.kind) {
    case "lockout": return `Lock out ${turbine}`;
    case "dispatch": return `Dispatch crew ${crew} to ${turbine}`;
    case "clear": return `Clear ${crew ? `crew ${crew}` : "the crew"} from ${turbine}`;
    case "release": return `Release ${turbine}`;
    default: {
      const kind = record.kind.replaceAll("_", " ");
      return `${kind[0].toUpperCase()}${kind.slice(1)} ${record.member ?? ""}`;
    }
  }
}
