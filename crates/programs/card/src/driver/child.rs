//! The only code that touches the driver. Any error ends its process, and the node goes on without it.

use std::collections::BTreeMap;
use std::error::Error;
use std::io::{self, BufReader, Read, Write};
use std::sync::{Arc, mpsc};

use pollster::block_on;
use wgpu::util::{BufferInitDescriptor, DeviceExt};
use wgpu::{BufferUsages, DeviceType};

use super::commands::{Adapter, Command, Run, SEALS, read_message, write_message, write_reply};

/// A shader's inputs are bound from 0 on, and its outputs from here on.
const FIRST_OUTPUT: u32 = 3;
const SEALS_BINDING: u32 = 5;
/// The card starts on these while the next are recorded. Short submissions also let other programs draw in between.
const RUNS_PER_SUBMISSION: usize = 64;
/// Several times as many as a step of `loom` uses.
const BIND_GROUPS_MAX: usize = 4096;
/// Past this share of what the system says that we may have, allocating fails rather than push other programs out.
const MEMORY_BUDGET_PERCENT: u8 = 90;

type Outcome<T = ()> = Result<T, Box<dyn Error + Send + Sync>>;

/// Opens the best card, and carries out the commands on standard input until that ends. A software driver is slower
/// than the processor that it runs on, so it is of use only to tests.
pub fn serve(accepts_software: bool) -> ! {
    end(open_and_serve(accepts_software))
}

/// Nothing is cleaned up, since a driver may hang in that too.
fn end(outcome: Outcome) -> ! {
    std::process::exit(outcome.inspect_err(|error| eprintln!("{error}")).is_err().into())
}

fn open_and_serve(accepts_software: bool) -> Outcome {
    // A thread of its own sees the node go, even while the driver hangs.
    let (sender, commands) = mpsc::channel();
    std::thread::spawn(move || {
        let _until_the_node_goes = read_commands(&sender);
        end(Ok(()))
    });
    let greet = |adapter: Option<Adapter>| write_reply(&mut io::stdout(), |to| write_message(to, &adapter));
    let Some(adapter) = best_adapter(accepts_software) else { return Ok(greet(None)?) };
    let (mut executor, limits) = (Executor::open(&adapter)?, adapter.limits());
    let buffer_bytes_max = limits.max_buffer_size.min(limits.max_storage_buffer_binding_size);
    greet(Some(Adapter { name: adapter.get_info().name, buffer_bytes_max }))?;
    commands.into_iter().try_for_each(|(command, bytes)| executor.carry_out(command, &bytes))
}

fn read_commands(commands: &mpsc::Sender<(Command, Vec<u8>)>) -> Outcome {
    let mut input = BufReader::new(io::stdin().lock());
    loop {
        let command = read_message(&mut input)?;
        let mut bytes = vec![0; if let Command::Write { words, .. } = command { 4 * words } else { 0 }];
        input.read_exact(&mut bytes)?;
        commands.send((command, bytes))?;
    }
}

fn best_adapter(accepts_software: bool) -> Option<wgpu::Adapter> {
    let instance = wgpu::Instance::new(wgpu::InstanceDescriptor {
        flags: wgpu::InstanceFlags::empty(),
        memory_budget_thresholds: wgpu::MemoryBudgetThresholds {
            for_resource_creation: Some(MEMORY_BUDGET_PERCENT),
            for_device_loss: None,
        },
        ..wgpu::InstanceDescriptor::new_without_display_handle()
    });
    let adapters = block_on(instance.enumerate_adapters(wgpu::Backends::VULKAN));
    let mut kinds = [DeviceType::DiscreteGpu, DeviceType::IntegratedGpu]
        .into_iter()
        .chain(accepts_software.then_some(DeviceType::Cpu));
    kinds.find_map(|kind| adapters.iter().find(|adapter| adapter.get_info().device_type == kind).cloned())
}

struct Shader {
    pipeline: wgpu::ComputePipeline,
    layout: wgpu::BindGroupLayout,
    bindings: Vec<u32>,
}

/// A copy to the processor's memory, on its way.
struct Download {
    staging: wgpu::Buffer,
    bytes: u64,
    submission: wgpu::SubmissionIndex,
    mapped: mpsc::Receiver<Result<(), wgpu::BufferAsyncError>>,
}

struct Executor {
    device: wgpu::Device,
    queue: wgpu::Queue,
    shaders: Vec<Shader>,
    buffers: BTreeMap<u32, wgpu::Buffer>,
    /// By the shader and its buffers. Steps use the same again and again.
    bind_groups: BTreeMap<(usize, Vec<u32>), wgpu::BindGroup>,
    /// What has yet to be submitted is in the encoder, and after that in the runs that have yet to be recorded.
    encoder: wgpu::CommandEncoder,
    unrecorded: Vec<Run>,
    unsubmitted_runs: usize,
    downloads: mpsc::Sender<Download>,
    spare_staging: mpsc::Receiver<wgpu::Buffer>,
}

impl Executor {
    fn open(adapter: &wgpu::Adapter) -> Outcome<Self> {
        let (device, queue) = block_on(adapter.request_device(&wgpu::DeviceDescriptor {
            required_features: wgpu::Features::IMMEDIATES,
            required_limits: adapter.limits(),
            memory_hints: wgpu::MemoryHints::MemoryUsage,
            ..Default::default()
        }))?;
        device.on_uncaptured_error(Arc::new(|error| end(Err(error.to_string().into()))));
        device.set_device_lost_callback(|_, message| end(Err(message.into())));
        let ((downloads, to_answer), (spares, spare_staging)) = (mpsc::channel(), mpsc::channel());
        let polled = device.clone();
        std::thread::spawn(move || {
            end(to_answer.into_iter().try_for_each(|download| Ok(spares.send(answer(&polled, download)?)?)))
        });
        Ok(Self {
            encoder: device.create_command_encoder(&Default::default()),
            device,
            queue,
            shaders: Vec::new(),
            buffers: BTreeMap::new(),
            bind_groups: BTreeMap::new(),
            unrecorded: Vec::new(),
            unsubmitted_runs: 0,
            downloads,
            spare_staging,
        })
    }

    fn carry_out(&mut self, command: Command, bytes: &[u8]) -> Outcome {
        if self.unsubmitted_runs >= RUNS_PER_SUBMISSION {
            self.submit()?;
        }
        match command {
            Command::Compile { source, entry, inputs, outputs } => {
                self.compile(source, &entry, inputs, outputs)
            }
            Command::Allocate { buffer, words } => {
                let usage = BufferUsages::STORAGE | BufferUsages::COPY_SRC | BufferUsages::COPY_DST;
                self.buffers.insert(buffer, self.allocate(4 * words as u64, usage));
            }
            Command::Free { buffer } => {
                self.submit()?;
                self.bind_groups.clear();
                self.buffers.remove(&buffer);
                self.device.poll(wgpu::PollType::wait_indefinitely())?;
            }
            Command::Write { buffer, offset, .. } => self.write(buffer, 4 * offset as u64, bytes),
            Command::Run(run) => {
                self.unrecorded.push(run);
                self.unsubmitted_runs += 1;
            }
            Command::Read { buffer, offset, words } => {
                self.download(buffer, 4 * offset as u64, 4 * words as u64)?
            }
        }
        Ok(())
    }

    fn allocate(&self, size: u64, usage: BufferUsages) -> wgpu::Buffer {
        self.device.create_buffer(&wgpu::BufferDescriptor {
            label: None,
            size,
            usage,
            mapped_at_creation: false,
        })
    }

    fn compile(&mut self, source: String, entry: &str, inputs: u32, outputs: u32) {
        let bindings =
            Vec::from_iter((0..inputs).chain(FIRST_OUTPUT..FIRST_OUTPUT + outputs).chain([SEALS_BINDING]));
        let entries = Vec::from_iter(bindings.iter().map(|&binding| wgpu::BindGroupLayoutEntry {
            binding,
            visibility: wgpu::ShaderStages::COMPUTE,
            ty: wgpu::BindingType::Buffer {
                ty: wgpu::BufferBindingType::Storage { read_only: binding < FIRST_OUTPUT },
                has_dynamic_offset: false,
                min_binding_size: None,
            },
            count: None,
        }));
        let (device, source) = (&self.device, wgpu::ShaderSource::Wgsl(source.into()));
        let layout = device
            .create_bind_group_layout(&wgpu::BindGroupLayoutDescriptor { label: None, entries: &entries });
        let pipeline = device.create_compute_pipeline(&wgpu::ComputePipelineDescriptor {
            label: Some(entry),
            layout: Some(&device.create_pipeline_layout(&wgpu::PipelineLayoutDescriptor {
                label: None,
                bind_group_layouts: &[Some(&layout)],
                // Every Vulkan driver has this many bytes of push constants.
                immediate_size: 128,
            })),
            module: &device.create_shader_module(wgpu::ShaderModuleDescriptor { label: None, source }),
            entry_point: Some(entry),
            compilation_options: wgpu::PipelineCompilationOptions {
                constants: &[],
                zero_initialize_workgroup_memory: false,
            },
            cache: None,
        });
        self.shaders.push(Shader { pipeline, layout, bindings });
    }

    /// The queue's own writes would go ahead of whatever hasn't been submitted, which may still use what the buffer held.
    fn write(&mut self, buffer: u32, offset: u64, contents: &[u8]) {
        let usage = BufferUsages::MAP_WRITE | BufferUsages::COPY_SRC;
        let staging = self.device.create_buffer_init(&BufferInitDescriptor { label: None, contents, usage });
        self.record();
        self.encoder.copy_buffer_to_buffer(
            &staging,
            0,
            &self.buffers[&buffer],
            offset,
            contents.len() as u64,
        );
    }

    fn record(&mut self) {
        if self.unrecorded.is_empty() {
            return;
        }
        if self.bind_groups.len() > BIND_GROUPS_MAX {
            self.bind_groups.clear();
        }
        let mut pass = self.encoder.begin_compute_pass(&Default::default());
        for Run { shader, buffers, arguments, workgroups: [x, y, z] } in self.unrecorded.drain(..) {
            let Shader { pipeline, layout, bindings } = &self.shaders[shader];
            let group = self.bind_groups.entry((shader, buffers)).or_insert_with_key(|(_, buffers)| {
                let bind = |(&binding, buffer)| wgpu::BindGroupEntry {
                    binding,
                    resource: self.buffers[buffer].as_entire_binding(),
                };
                let entries = &Vec::from_iter(bindings.iter().zip(buffers.iter().chain([&SEALS])).map(bind));
                self.device.create_bind_group(&wgpu::BindGroupDescriptor { label: None, layout, entries })
            });
            pass.set_pipeline(pipeline);
            pass.set_bind_group(0, &*group, &[]);
            pass.set_immediates(0, bytemuck::cast_slice(&arguments));
            pass.dispatch_workgroups(x, y, z);
        }
    }

    fn submit(&mut self) -> Outcome<wgpu::SubmissionIndex> {
        self.record();
        self.unsubmitted_runs = 0;
        let next = self.device.create_command_encoder(&Default::default());
        let recorded = std::mem::replace(&mut self.encoder, next).finish();
        Ok(self.queue.submit([recorded]).ok_or("the card refused its work")?)
    }

    fn download(&mut self, buffer: u32, offset: u64, wanted_bytes: u64) -> Outcome {
        let bytes = wanted_bytes + 4;
        let spare = self.spare_staging.try_iter().find(|spare| spare.size() >= bytes);
        let staging =
            spare.unwrap_or_else(|| self.allocate(bytes, BufferUsages::MAP_READ | BufferUsages::COPY_DST));
        self.record();
        let (encoder, (sender, mapped)) = (&mut self.encoder, mpsc::channel());
        encoder.copy_buffer_to_buffer(&self.buffers[&buffer], offset, &staging, 0, wanted_bytes);
        encoder.copy_buffer_to_buffer(&self.buffers[&SEALS], 0, &staging, wanted_bytes, 4);
        encoder.map_buffer_on_submit(&staging, wgpu::MapMode::Read, ..bytes, move |result| {
            _ = sender.send(result)
        });
        let submission = self.submit()?;
        self.downloads.send(Download { staging, bytes, submission, mapped }).or(Err("nothing answers".into()))
    }
}

/// Waits for a download and writes it out, while the card goes on with other steps. Returns its buffer.
fn answer(
    device: &wgpu::Device,
    Download { staging, bytes, submission, mapped }: Download,
) -> Outcome<wgpu::Buffer> {
    device.poll(wgpu::PollType::Wait { submission_index: Some(submission), timeout: None })?;
    mapped.recv()??;
    let view = staging.get_mapped_range(..bytes)?;
    write_reply(&mut io::stdout().lock(), |to| to.write_all(&view))?;
    drop(view);
    staging.unmap();
    Ok(staging)
}
