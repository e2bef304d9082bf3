// Decides which rendition a viewer of the native protocol requests, and when it changes.

import { StepDownPolicy } from "./stepdown.js";

/** @import {Part, Rendition} from "./records.js" */

/**
 * Returns the index of the rendition called name, or else of the highest.
 * @param {Rendition[]} renditions
 * @param {string} name
 */
export function findRendition(renditions, name) {
  const index = renditions.findIndex((rendition) => rendition.name === name);
  return index >= 0 ? index : renditions.length - 1;
}

/** A name of "" stands for the highest rendition. */
export class RenditionChoice {
  /** @type {Rendition[]} of the current broadcast */
  renditions = [];
  /** Of the rendition being received. */
  index = 0;
  requestedName;
  #preferredName;
  #stepDown = new StepDownPolicy();

  /** @param {string} preferredName */
  constructor(preferredName) {
    this.#preferredName = this.requestedName = preferredName;
  }

  /** @param {string} name */
  setPreference(name) {
    this.#preferredName = name;
    this.#stepDown = new StepDownPolicy();
  }

  /** Call it only when the next request starts at a keyframe. */
  updateRequest() {
    this.requestedName = this.#chooseName();
  }

  /**
   * Returns whether part should be requested again in another rendition.
   * @param {Part} part
   */
  shouldSwitchAt(part) {
    return part.index === 0 && part.independent && this.#chooseName() !== this.requestedName;
  }

  /**
   * Notes one read of media, and returns whether a lower rendition is needed at once.
   * @param {number} size
   * @param {number} waitSeconds
   */
  recordRead(size, waitSeconds) {
    return this.#stepDown.recordRead(size, waitSeconds, this.renditions[this.index]?.bitrate ?? 0) && this.index > 0;
  }

  /** The viewer has read so slowly that it lags, or that the relay has skipped segments. */
  recordSkip() {
    if (this.index > 0) {
      this.#stepDown.lowerCeiling(Infinity);
    }
  }

  /**
   * Returns the rendition of part.
   * @param {Part} part
   */
  recordPart(part) {
    const rendition = this.renditions[part.rendition];
    if (!rendition) {
      throw new Error(`segment ${part.sequence} has rendition ${part.rendition}, which no session record describes`);
    }
    this.index = part.rendition;
    this.#stepDown.recordMedia(part.payload.length, part.duration);
    return rendition;
  }

  /** Returns the name of the preferred rendition, or of a lower one that the link carries. */
  #chooseName() {
    const index = this.#stepDown.chooseIndex(this.renditions);
    const isLower = index < findRendition(this.renditions, this.#preferredName);
    return isLower ? this.renditions[index].name : this.#preferredName;
  }
}
